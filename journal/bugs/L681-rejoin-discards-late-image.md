# L681: A diverged node discarded an image that was absent during its comparison

**Found by** a model that wrote none of the code.

**How it showed.** After a forced promotion, the former primary's named image appeared some seconds after its daemon. The node had rejoined by itself, and the resync overwrote 300 MiB of flushed writes.

**Cause.** `ListDiscardedImages` omitted a path that led to no file, so nothing differed.

**Fix.** An absent image differs as a whole if the node has the volume's entry or metadata, or if the image is a named one. Only a default path on a disk that knows nothing of the volume counts as blank.
A device of capacity 0 also passed as blank, here and in the catalog's other checks. Its size is now an error in `platform/store`, which each of them treats as unknown.

**The same kind.** `verify run` took a volume that left the list of served ones for deleted, and passed. It now fails if the volume is offline.

**Cost.** The list names the whole volume, also after the image has returned, and the node waits for `rejoin --discard-local-writes`.

**Tests.** `TestRejoinListsAbsentImage`, `TestRunFailsIfVolumeGoesOffline`.
