# S96: a block counts as unreadable for 30 s after its disk has recovered

**Found by** the simulator (`TestRandomFaults`, seed 908013340 with `-min-storage-faults 3`). **State:** open. It was not reproduced on the real programs.

**How it shows.** A disk hangs for seconds while its reads fail, and then recovers. For 30 s, each comparison takes one intact block for unreadable without reading it.
If the block awaits a comparison and the peer has no good copy, its reads fail meanwhile, and `repair` says that the chosen source cannot read it.

**Cause.** `slowReads` remembers a read that has failed slowly, so that a scan does not stall on a bad sector again. It cannot tell that sector from a disk that has hung as a whole.

**Tried.** Nothing yet. An operator's repair could forget the failure on both nodes. Remembering only the second slow failure would double the stalls of each real bad sector.
