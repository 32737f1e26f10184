# S963: a resync of a fragmented dirty set took minutes to end

**Found by** a model that traced `TestPairRejoinsWithEverySecondBlockDirty`, which reached its timeout of 90 s on busy CPUs. It was never released.

**How it showed.** The status had no block left after 16 s, and the pair stayed `resyncing`. The goroutines showed `SaveProgress`.

**Cause.** [S513's fix](S513-saved-progress-blocks-the-loop.md) made a round trip and a log sync for each 2,048 runs: 6,400 for 100 GiB with every second block dirty, with 13 million log entries.

**Fix.** Up to 16 runs without a dirty block between them count as one, for the batch and for the log entry. The procedure for each batch is the same.

**Tests.** On the same busy CPUs, that test failed 4 of 4 runs before, and was in sync after 17 to 18 s in 3 of 3 afterwards. `TestMergedRunsSpanNoSeparatorBetweenRuns` covers the ranges.

**Wrong guess.** Overload alone, as for other timeouts of that run.
