# L743: A start on the wrong data directory erased a separate log

**Found by** a model that wrote none of the code.

**How it showed.** A sole node with `log_directory` lost power, and started once with its data disk unmounted, or with an old copy. Back on the right disk, every flushed block failed its reads.

**Cause.** The log's name had only the pair and the node. An empty directory linked to that file and reset it, and an old one copied its own log over it.

**Fix.** Only a link makes a file in `log_directory` the node's. A node without one creates a new file with `O_EXCL`, as `PAIR-NODE.2.log` if the name is taken.

**Rejected.** The disk UUID in the name: an old copy has the same one, and a new directory has none when its log is created.

**Cost.** The wrong start leaves two files behind. A directory whose links were lost no longer finds its log by the name: create the links again before the start.

**The same kind.** An old copy that has the links: [L1000](L1000-old-data-directory-retires-shared-log.md).

**Test.** `TestStartOnOtherDataDirectoryLeavesLogAlone`.
