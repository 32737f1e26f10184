# Checking the two accepted cases on real processes

## Problem

The campaign and the matrix encoded the old rules: `unclean-restart` reports anywhere that the copies differed, and a restored image that is right
at the moment of in-sync. Both had to follow the new rules without excusing more. The faults of the last review also needed tests for their whole kind.

## What the checkers permit now, and why

| Change | Stricter or looser | Reason |
|---|---|---|
| A report after a power loss must cover a block that the guests had not flushed | Stricter. It used to be any block that differed | The history knows that without the product |
| Equal copies may be reported as `unverified` after an outage | Looser | A write that no log lists matches no checksum, even if both nodes hold it |
| `unverified` must never count as repaired | Stricter | |
| A restored image must be right once *either* node shows nothing unchecked | Later than in-sync | The check reads the image in the background |
| A restore's reports may cover the writes that were unflushed at the stop | Looser | The first version compared the backup only with the image after the power loss. It failed once, on writes that both had lost |
| A stopped survivor's images must hold every acknowledged write, after `volume complete` on half of the crashes | New | The other half tests the replay at start-up |
| The matrix lets an unlisted write fail its reads if the outage also took the peer's image or metadata | Looser | That state equals damage with a lost peer, which must not be served |
| The matrix requires no report for a block whose payload may still be in the log | Looser | Since [narrowed](damage-matrix.md). The replay overwrites the damage, as a guest's write does. Such blocks count as good copies, which is stricter |

An unlisted write is hard to produce on demand, since the log is committed within 10 ms. The tests put unknown bytes into a stopped node's image instead,
which no node can tell from one. To lose a node in the middle of the background comparison, they make a block unreadable, so that the comparison cannot end.

## What they found

| Found by | Fault |
|---|---|
| Matrix, 2 of 3,600 cells | After an outage, the primary's images had exchanged content. The second accepted case served another volume's data, and overwrote the secondary's real write. Nothing enforced "with their own images" once the probes were gone |
| Matrix | Damage to a flushed block was repaired as a tear, without a report, although the peer's checkpoint covered the write |
| A rolled-back survivor | Its degraded writes were overwritten and not kept, if the backup had an open record of the block |
| An attack on the identity rule | Another VM's file from the same template held the 32 newest writes, passed as a backup, and lost 350 MiB |
| The tests of the accepted cases | A recheck turned `unverified` into repaired. `repair --accept-loss` needed the peer. Two lost tables gave `no-good-copy` in place of `undecided` |
| Campaign, 22 of 175 faults | The first pacer starved resyncs at 0.13 to 0.8 MB/s on a busy machine, so pairs missed the 60 s to in-sync |
| The review's scripts, 3 of 151 runs of one | `can_fail_over` went from true to false and back when the check found an old damaged block. One isolated block now leaves it true. A second block, or a bad one among the newest writes, still makes it false |
| A start with a mistake, which is then corrected | **A loss.** A crashed survivor started on an unmounted `volumes/`, replayed its payloads into a new, empty image, and released them. A volume that counts as restored now retains them |
| The same | A survivor that could not open an image took it for removed, and marked its whole disk as outdated. The restart that `status` advises then needed `promote --force` |
| Matrix, 5 of 1,449 cells | No fault. After an exchange of two images' content, a replay overwrote the other volume's only copy, as the guest's write would have. The check now requires those bytes in the quarantine |

Two invented cases were dropped, because an operator's command causes them. `repair --accept-loss` overwrites an unreadable copy, since a dead sector
must be releasable. A `volume resize` erases what an image holds beyond its volume's end.
A third was dropped at first, and is now `TestWritesThatWereReplayedIntoCopyFailOnOriginalAndReturnWithCopy`: a crashed survivor starts on a copy of its image, and then on the original again.
The replay has made the copy the only holder of some degraded writes, as a guest's write to it would, so this is the first inherent limit. Exactly those reads fail and are reported, also after the peer
has rejoined, and a named original is refused. Putting the copy back ends the loss without a command. The product needed no change.

A survivor whose image failed every sync could not connect to its peer, because each connection started with a sync. Its writes are durable without one, so it now connects, and the peer takes over.

## The whole check on commit cc55824

The campaign and the matrix ran on eight VMs with 8 cores each, on tmpfs. The campaign had `--rate 500 --volume-size 32MiB`, and 18 to 22 pairs on each VM.

| Check | Result |
|---|---|
| The six `*old-image-*` kinds, `--power-loss --extents 2`, seeds 20, 21 and 25 to 27 | 2,032 faults, no violation in 16.2 million acknowledged writes |
| All kinds, `--power-loss --extents 16`, seeds 35 to 37 | 1,512 faults, no violation in 11.1 million |
| All kinds without power loss, seeds 45 to 47 | 1,512 faults, no violation in 11.2 million |
| `test/recovery -full` | All tests pass. Of 4,830 cells, 4,205 serve every block, 473 fail only blocks without a good copy, 30 also fail blocks with one, and 122 need an operator |
| Every second block of 40 sparse volumes of 100 GiB is dirty, on two cores | In sync after 1.8 to 2.1 s in three runs. The images are almost all holes, so this measures the sets and not the copying |
| Upgrades from 2fc8806 and cb9df79 under Linux in QEMU, nine cases each, and `test/upgrade` | All pass, with no VM restart. Linux stalls for at most 1.22 s |
| A throwaway script: one start with a missing, blank, foreign or old image or metadata, then the correction, by role and by kill or power loss | All 204 cases serve every acknowledged write without an operator |
| The review's 26 scripts of lost data, in 392 variants | None shows its fault. 384 exit with 0, and 8 fail in their set-up |

Six of those eight rename a file across file systems. With a copy instead, the three on ext4 pass; the three on a loop device have no meaning. One expects `promote --force` to succeed beside a serving peer,
which cb9df79 refuses too. One stopped both nodes just after the witness. The primary had begun to exclude its peer, and after the restart waited for the witness, as any pending swap does.
That wait is safe, but a node that is stopping need not begin an exclusion. It is not fixed, and that script's set-up failed in 4 of 40 further runs on af8ca7b.

Commit af8ca7b has five later fixes of recovery. The scripts (385 exits with 0, and the same seven set-up failures), the 204 mistaken starts, the upgrades (1.43 s), the dirty set (2.4 to 2.5 s)
and 1,512 faults with power loss (seeds 65 to 67) passed again. The other runs were ended early, with no failure until then: the matrix after 4,133 cells, the old images after 11 minutes,
and the campaign without power loss after 3 to 5. Real power loss was not repeated.

| Kind of loss | Test in CI |
|---|---|
| A restored image counts as in sync | `TestPartialRestoreIsRepairedBeforeStatusCheckSucceeds` |
| Damage is served after an outage | `TestDamageIsNotServedWhenPeerReturnsEmptyAfterOutage`, `TestForcedPromotionAfterOutageReleasesNoDamage` |
| Damage replaces an unreadable copy | `TestDamageNeverReplacesUnreadableCopyAfterOutage` |
| An upgrade after a power loss | `TestArchivesUpgradeWhole` |
| A promotion during an upgrade | `TestPeerOfAnotherProtocolVersionPreventsForcedPromotion` |
| Equal identities | `TestFilesOnClonedFileSystemsAreDifferentImages` |
| A survivor's rolled-back metadata | `TestWritesOfSurvivorWithRolledBackMetadataAreKept` |
| An unfinished import | `TestUnfinishedImportIsNotExported` |
| An adoption while degraded | `TestImageAdoptedWithoutPeerHasChecksumsAtOnce` |

## Real power loss

One pair with 40 volumes ran on two machines, with the witness on a third and the checker on a fourth, for 500 s at about 18,000 writes/s (commit d9ac91c, seed 7200).
The rack lost power three times, and a sole node four times, once with the witness. Each daemon was restarted alone, and then both together.
In 8.0 million acknowledged writes there was no violation, no rollback and no report, and a last verify found no difference.

After each rack outage the pair served 11 to 12 s after the boot, of which 10 s are the wait for earlier leases. It could fail over after 15 to 17 s, and had checked its images after 22 to 39 s.
No image was dumped: the verdict rests on the checked reads, the final read of all written blocks, and verify.
The hypervisor keeps completed direct writes and tears none, so this says little about syncs. The campaign simulates both.

The same set-up checked the payload log on commit cc55824 (seed 8200, `--rate 20000`, 40 volumes of 2 GiB, nodes with 4 cores). The rack lost power three times, and daemons were restarted four times.
A survivor then lost power 15 times, once just after its peer had returned. Four of those struck a full disk, and eight were followed by a flipped, zeroed, truncated, stale or overwritten file of the group log.
Its starts replayed the payloads of 380 volumes. In 4.5 million acknowledged writes there was no violation, no rollback and no report. `judge` accepted the dumps of both images, with no power loss excused.
The first volume's stalls were 13.3 to 13.6 s for the rack, and 11.5 to 12.8 s for the survivor, which waits 10 s for its own earlier lease.

An earlier run on 19e5f6b had no violation in 14.2 million writes, but its load ended while the node was down, so it has no final read. One of its two rack outages left 10 blocks reported
as `checksum-mismatch` and repaired. That fits writes which no log lists, but was not checked against the history.

## A rack outage with full-size volumes

`bench/rack-outage.sh` needs 4 TB without holes. Partitions of a sparse loop device failed: a named image must be thick, and zeroing it fills the memory.
The images are now reflinks of written zeros, which leaves their content and their checksums as they were.

The first version kept its guests across the outage. Their backlog of 2.5 s then dominated the next 15 s, and later the nodes rightly fenced them. The guests now end with the nodes.
