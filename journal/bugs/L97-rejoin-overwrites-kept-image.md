# L97: A rejoin overwrote the image that it had to keep

**Found by** a model that tested the fix of L79.

**Symptom.** The promoted node's volume was resynced over the only copy of the superseded one, after one failed rename, or if its path was a symbolic link to that image.

**Cause.** A failed rename was only logged. The merge compared paths as text.

**Fix.** No volume is created on an image whose rename is pending, and the next connection retries the rename. Before a merge, each node says which of its images the peer's unknown paths lead to, so `vacateImage` sees an alias. By reading, a named image that `volumes/NAME.img` leads to was overwritten too: that name is now renamed as well.

**Cost.** The node stays out of sync until the rename works. If the peer has a named volume that a node lacks, a failed lookup of any of that node's images fails the merge.

**Test.** `TestRejoinWaitsUntilSupersededImageIsRenamed`, `TestRejoinKeepsImageBehindAnotherPath` and `TestRejoinRenamesNamedImageAtDefaultPath`.

**Other attempts.** A stored list of kept identities was considered and dropped: it would refuse the rejoin where a vacated path lets it finish.

**Overlapping devices.** A disk and its partition, or two loop devices of one file, were not recognized as one image. With two loop devices, all 1,024 flushed blocks were lost. If the two volumes had different names, the overwrite raced with the copy to the promoted node, and 6 of 7 runs lost blocks.
`store.Region` now resolves partitions and loop devices to a byte range. Before it applies a catalog, a node refuses a new named image that overlaps that of a volume which stays, or a kept image. `volume accept-image` permits the latter. The node stays out of sync until then.
The tests are in `test/volumes/overlap_test.go`, with loop devices. Partitions are tested only on a mock of sysfs.
Device-mapper and MD devices are not resolved, so two hand-made mappings of the same sectors still count as different images. Neither is a link at `volumes/NAME.img` checked as a new volume's image.

A named image at the default path of a volume with another name was suspected too, but that did not reproduce: in one trial the rejoin waited, and `status` said that the path is in use.

**Closed** by [the rule of identity](../design/image-identity.md). A node that was away overwrites no named image that holds data, a link is refused, and two device-mapper tables on one device count as overlapping. Tests: `TestNodeThatWasAwayOverwritesNamedDeviceOnlyAfterAcceptance`, `TestOverlapsOfPartitionsAndStackedDevices`. The latter uses a mock of sysfs: no real device-mapper device was tried.
