# S96: a block counts as unreadable for 30 s after its disk has recovered

**Found by** the simulator (`TestRandomFaults`, seed 908013340 with `-min-storage-faults 3`). **State:** fixed for one hang. It was not reproduced on the real programs.

**How it shows.** A disk hangs for seconds while its reads fail, and then recovers. For 30 s, each comparison takes one intact block for unreadable without reading it.
If the block awaits a comparison and the peer has no good copy, its reads fail meanwhile, and `repair` says that the chosen source cannot read it.

**Cause.** `slowReads` remembers a read that has failed slowly, so that a scan does not stall on a bad sector again. It cannot tell that sector from a disk that has hung as a whole.

**Fix.** A failure is predicted only if the block's previous read was slow too. A scan or a guest usually meets a bad sector in a larger read first, so nothing changes there.

**Cost.** A bad sector that is first read by itself is read once more, with the longer timeout.

**What remains.** A disk that hangs during two successive reads of a block gives the same results as a bad sector.

**Test.** `TestBlockIsReadAgainAfterOneSlowFailure`.
