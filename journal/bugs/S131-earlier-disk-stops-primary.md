# S131: the rejoin of an earlier disk stopped the primary

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** After a forced promotion, the peer was rebuilt on an empty disk. It later started on its earlier disk, which had one more volume. The advised `rejoin` made the serving primary `outdated`.

**Cause.** The merge added the volume to the primary. Only a promoted node copies from an excluded one, and the promotion had ended with the first readmission. So the volume had no source, which counts as a loss of writes.

**Fix.** A listed node that is not promoted takes no finished volume from an excluded peer. The peer renames the image to `NAME.img.ID.kept`, as after a conflict of names, and a named image stays.

**Cost.** The volume does not return by itself. The finder's script expects that in its last check, so a copy adopts the kept image instead, and reads every block.

**The option that lost.** The primary could mark its record as forced again, and copy the volume. That would turn off its checks for a rollback without an operator's word, on the evidence of an excluded disk.

**Test.** `TestVolumeOfReplacedDiskIsSetAside`. Five older tests of the catalog described a promotion without setting it in their fixture, and now do.
