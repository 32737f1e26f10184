# L205: a growth without the secondary filled the quarantine with a device's earlier content

**Found by** a model that tested real guest file systems.

**How it showed.** A volume on used block devices grew from 4 to 320 MiB while node b was stopped. The resync copied 255 MiB of b's earlier data into a's quarantine, which was then full.

**Cause.** A node that has missed a creation marks the volume as blank. A growth only made the added checksums unknown, as a failed sync or a loss of the metadata does. So the resync took those bytes for a version that might exist nowhere else.

**Fix.** A growth enters its range in the set `uninitialized` of the state file. A block leaves it with its first checksum, or with a failed sync of a write to it. The resync replaces such a copy without keeping or reporting it.
A listed node's copy of a block that guests see never gets that exemption, nor does a diverged node's.
The set stays empty if restored metadata may have forgotten writes: the volume is marked as restored, or the node's own file is already larger. The same set fixes L203 and L204.

**Rejected.** The mark of a creation, `Outdated`, is a state of the whole volume, and would have forbidden a failover during each growth. An unknown checksum alone does not tell a growth from a failed sync.

**Cost.** One test for an empty set per write. The bytes in the added range of a block device are not kept if restored metadata of both nodes and a restored witness hide that the node has grown it and written there alone. Before, they were kept without a report.

**Tests.** `TestDegradedGrowthKeepsNoEarlierContent`, `TestDecideOnGrownRange`, and `growth_test.go` of the replica.
