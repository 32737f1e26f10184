# S942: A rejoin deleted a volume that the promoted node was rolling back

**Found by** a model that wrote none of the code. No release had it.

**How it showed.** The former primary rejoined during a `backup restore --in-place` on the promoted node. The volume left both catalogs, and its images were set aside.

**Cause.** The merge took an importing entry beside the peer's finished one for a volume of which the promoted node has no whole copy.

**Fix.** With the field of [L943](L943-promotion-serves-half-restored-volume.md), a volume under a rollback counts as one that guests have used, in the merge and in the rejoin's comparison.

**Cost.** If only the peer has finished the rollback, `rejoin --discard-local-writes` overwrites its image as any other, instead of keeping it.

**Test.** `TestRejoinKeepsVolumeThatPromotedNodeRollsBack`.
