# L69: all versions of an ext4 metadata block had one checksum

**Found by** two models independently: one tested the reports, and one reviewed the code. **State:** fixed, apart from the limit below.

**How it showed.** ext4 ends its superblock and its extent blocks with their own CRC32C. One daemon crash left different copies, and a power loss of the
primary served the older one. After a restore of an image, synced file data read as zeros, and the old block overwrote the intact copy.

**Cause.** A block's checksum was its CRC32C, and recovery takes the checksum for the version. A CRC is linear, so the CRC of such a block is a constant, whatever the seed.
With an initial value of 0, that constant is even the checksum of zeros.

**Fix.** The checksum is XXH3, reduced to the values that are not reserved, and `Zero` only for zeros. The other CRCs over guest data:

| CRC | Result |
|---|---|
| A batch of the group log | One stale disk block with another version of a superblock passed. Now XXH3 |
| The snapshots' scratch file | The same weakness. It now uses the block checksum |
| Frame digests | Unchanged. They detect changes in transit, and the blocks of a write or a fetch are also checked against their block checksums |
| Log pages, table pages, envelopes | Unchanged. They cover no guest data |

**Migration.** The state file has the set of blocks that may have a CRC, which starts as the whole volume. Such a block matches by either function. Before a decision, each
CRC that matches a copy is replaced by that copy's new checksum, so the rules of recovery did not change. Each node converts its own table when the image check
examines a block, without a log entry: either value is valid while the block is in the set, and the state file stores the set together with the table's summary.

- Converting through logged `SetSums` writes on both nodes needs less code, but a sole node would make its whole volume dirty, or never convert.
- Accepting both functions for good needs no set, but then content with the CRC of zeros would match a discard for good.

**What I got wrong first.** I ran the simulator's random faults on a patched build that switched functions at a random step. 2 of 2,000 seeds failed:

- One table was converted and the other was not, and a power loss had left a later write in both images. No content showed that the two checksums were of one version, so the block was rejected as a conflict.
- A sole node converted its marked regions through `SetSums`. That made them dirty, which later explained a rollback of the peer.

After both fixes, 8,000 seeds passed. That build is not in the repository, since the function is global and the seeds run in parallel. The two cases are in the tests of `recovery` and `replica`.

**Limit.** No evidence tells two versions of such a block apart that were both written before the upgrade, until the block is converted. If the copies differ, nothing is lost: the block is `undecided`, or
the overwritten bytes are kept. If the only current copy is damaged or restored in that time, the older version can be served, as before the upgrade.

**Cost.** Each image is read once after the upgrade. The write path computes XXH3 in place of CRC32C on both nodes: 70 ns for a cached block, against 160 ns.

**Tests.** `TestExt4SurvivesCrashesPowerLossAndRestoredImage` in `test/recovery` runs a Linux guest. Every sector that the simulator and the campaign write now ends with its own CRC32C.
With the old function, the ext4 test, `TestRandomFaults` and `TestEveryFaultKeepsThePromises` all fail. `test/upgrade/legacy_sums_test.go` covers the conversion from each format.
All 11 variants of the finders' scripts pass.
