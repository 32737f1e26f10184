# The converter

## Problem

Format 5 replaces the logs and state files of formats 1 to 4, and the code that recovered them after a crash is deleted. Every stored directory must still open whole,
the conversion may be interrupted anywhere, and VMs on 0.4.0 should only pause. `internal/storage/convert` does that. [The format](../../docs/internals/format.md) lists its steps.

## Crashed directories

| Option | Cost | Verdict |
|---|---|---|
| Keep the old recovery for the conversion | All of the guessing rules that format 5 deletes, with their open bugs | No |
| Convert anyway, and treat what is in doubt as lost | A crash just before an upgrade makes blocks unreadable that the old release would have recovered | Only by `--allow-unresolved`, and only after a clean stop |
| **Refuse without a change, and run the previous program** | The package keeps one file. One more restart | Chosen |

A node that only refused would leave the VMs without a disk after the first crash between `apt install` and the planned restart. So `twindisk node` executes the kept program.

No old format has a flag for a clean stop. The converter takes a stop as clean if the logs hold nothing that the state files lack, and no logged payload can be missing from an image.
The programs of all four releases were stopped, killed and given new boot IDs under load, as secondary, primary and sole node. Each directory that was stopped cleanly converted,
also after a recovery, and each crashed one was refused. Four volumes of 64 MiB took 0.1 to 0.7 s.

## What a clean stop leaves open

The converter sees one node. It refuses what only the two old programs together can decide: blocks without a good copy, an unfinished forced promotion, and writes that an outage has made uncertain.
A node that knows of its exclusion is never refused for those, because the resync overwrites it. Neither is a sole node for its uncertain writes, since no other copy can be better.

The first version put the blocks of all recent writes into the dirty set, and relied on the resync. That is wrong if both nodes are still listed: table C then lets no dirty set select a copy.
With the secondary and then the primary of 0.4.0 stopped under load, one of two runs left a block `undecided`. Such a primary is now refused. Converting the writes into open records would
avoid the refusal, but needs positions that both nodes agree on, for a state that the runbook's order never reaches.

## Checksums

Format 4's table is kept as it is, so its conversion reads only the blocks of interrupted writes. Formats 1 to 3 have CRC32C sums, which format 4 replaced block by block in the background.

| Option | Verdict |
|---|---|
| Keep the legacy sums and their set in format 5 | No: a second kind of checksum in every rule |
| Forget them, as for an adopted image | No: damage that the old sums would expose could then be copied over the good block |
| **Read the image, check each block by its old sum, and store the new one** | Chosen. The node serves nothing meanwhile, so large installations go through 0.4.0 |

A block that fails its old sum has no known new one. It becomes `Unknown` and bad, so that the peer's proven copy repairs it and its own is never served.
The new table is staged beside the old one, which stays valid until the superblock's write commits the conversion.

Two copies can differ and have the same CRC32C. Both then get a valid new sum. Table C's row 2 was extended to report them as `undecided`, and a sole node refuses a partial write to such a block,
which would otherwise make its copy win.

## Measurements

`TestUpgradeFromEarlierRelease` with three volumes of 64 MiB, on a busy machine, one run of each case:

| From | Log | Cases that pass | Longest pause of the Linux guest |
|---|---|---|---|
| 0.4.0 | 8 MiB on tmpfs | 10 of 10 | 0.4 to 0.8 s |
| 0.4.0 | The default, on a virtual disk | 3 of 3 | 0.9 to 1.3 s |
| Format 3 | 8 MiB on tmpfs | 10 of 10 | 1.1 to 1.2 s |
| Format 2 | The same | 9 of 10. On NBD, a write failed at the old program's clean stop | 1.1 to 1.2 s |
| 0.2.1 | The same | 4 of the 9 that ran. In the others a crashed node could not reach an old peer, and was refused | 1.1 to 1.2 s |

## Space

The design would delete the store's reserve. The growth allowance for logs and state files is gone. A small reserve and the spare file stay, because deleting a volume on a full disk first writes a larger catalog.
