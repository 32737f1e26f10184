# S136: the simulator's oracle required a read that no node could prove

**Found by** the simulator (`TestRandomFaultsWithDamagedChecksumFiles`, seed 7102624 with `-min-storage-faults 3`, on 24c244c).

**How it showed.** "A read has failed on node a, although an intact copy was available."

**Cause.** The oracle was wrong. Every read of a's disk failed, of the image and of both checksum files. Node b's metadata had been restored from before the block's last write, and its resync had not reached the block.
b's image did hold that write, but the only checksum of it was in a's unreadable files. If b's image is restored too, it holds an older version, and matches b's table even better. So the read must fail.

**Fix.** None in the product. Rule 3 of the oracle counts the peer's copy as out of reach if the peer has lost its metadata, and reads of both of the serving node's checksum files of that volume have failed during the request.

**Test.** `TestReadFailsWithUnreadableChecksumsBesideRestoredPeer` runs both histories, and requires that the read fails, and that the pair recovers. The earlier oracle fails the first. With the same rule, the seed passes on 24c244c.
