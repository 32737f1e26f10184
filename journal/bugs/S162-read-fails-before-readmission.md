# S162: a read failed after failed writes, just before a readmission

**Found by** the simulator (`TestRandomFaults` on 4561112, seed 71010396 with `-min-storage-faults 3`). It was not reproduced on the real programs. No data was lost.

**How it showed.** A sole node's disk filled at the end of a resync. One failed write left a payload, and a later one reached only the peer. A read of the block then failed, although the primary's copy was good.

**Cause.** The read copied the primary's version to the peer, and then could not store its checksum on the primary, since that waits for the payload's write-back. After such an error beside a listed peer, a read returns only copies that it has found equal. The next read would have found that.

**Fix.** A read that has copied a block before an error decides its blocks again, within the bound for failed fetches. No rule of the decision changes: the guest gets what its own retry would have got.

**Cost.** Up to four more comparisons before such a read fails.

**Test.** `TestReadSucceedsAfterFailedWritesBeforeReadmission`.
