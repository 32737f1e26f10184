# S59: long descriptor chains grew the heap for good

**Found by** a model that reviewed the code.

**Symptom.** 40 guests queued small discards of 1,022 segments each while the pair had no quorum. The daemon grew from 115 to about 830 MiB, and stayed there.

**Cause.** No bound counted a request's copy of its chain, and a recycled request kept its array.

**Fix.** A device fetches no request while 16,384 segments are in progress. A request keeps an array of at most 16 segments for each direction, and longer ones come from pools that the garbage collector empties.
The finder's script now ends at 130 MiB, from 114.

**Cost.** A guest with the longest chains has 16 requests in progress. A chain of over 16 segments uses a `sync.Pool`.

**Tests.** `TestLongChainsInFlightAreBounded`, `TestReleasedChainKeepsNoLongArray`.
