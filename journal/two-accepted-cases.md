# Recovery with two accepted cases

## The problem

Commit cb9df79 let content stand anywhere in a marked region, even on one node's word. Three scripts showed what follows:

| History | Result in cb9df79 |
|---|---|
| A flushed block is damaged on A, both nodes lose power, and B returns empty or A is promoted | The damage was served, and overwrote B's intact copy at the rejoin |
| Both lose power, one copy has a flipped bit, and the other is unreadable for 15 s | After 10 s the damage overwrote the intact copy |
| Both lose power after 13 s of `peak` on 4 TB | 3,997 GiB had to be compared before the pair could lose a node |

Each earlier failure had added a clause to `Decide`: 35 inputs and 44 rules, of which 33 could be removed without failing a random test.

## What replaced it

- **Two accepted cases,** both reported as `unverified`. Everything else without a good copy fails its reads.
- **Three outcomes** instead of seven and a flag. Three observations made the others unnecessary:
  - `Dropped` existed because the running table takes a write's checksum before its sync. A failed sync now writes `Unknown` into the table, which is the truth, and the version is as uncertain as after a power loss.
  - `RepairInterrupted` and `RepairLost` kept an interrupted repair from excusing damage. A repair writes the required content, so "a torn write has another checksum than the required one" covers both.
  - `Skipped` only narrowed the torn case by the writes whose payload never arrived.
- **Four sets** instead of seven. `Outdated` and `Restored` are a state of the volume that applies to its `Unresolved` blocks, and `Unverified` is gone with the probes.
- **Reports guess no cause.** `old-disk` and `unclean-restart` are gone, and with them `cause.go`.
- **No made-up checksums.** A rejected block used to get a checksum that no copy matches. It now gets the required one or `Unknown`, and a read without a checksum always goes through `Decide`.
- **Marked regions and unreadable blocks share one background set** (`Volume.deferred`), so neither keeps the pair from being in sync.

## Options that lost

| Option | Why not |
|---|---|
| Three sets, without `Accepted` | After a sole node has served a torn write, its table matches, so the peer's intact old copy would be overwritten without being kept. Using `Rejected` for that made a second tear of the same block unreadable |
| A resync that never finishes while a listed copy is unreadable | One bad sector would keep the pair degraded for good |
| Rejecting an unreadable block on both nodes after 10 s, as before | That drops its records, so a copy of a later write is not recognized once it can be read |
| `promote --force` lets the content of a rolled-back node stand, as before | It serves damage. Keeping the old checksums alone is wrong too, because the peer's older bytes would then replace a newer image. Such a block is now rejected on both nodes, for `repair --accept-loss` |
| Taking checksums into the table only at their sync | It would keep the flushed version's checksum after a failed sync, but every read would have to search the unsynced records |
| Logging the union of the marks as entries | Up to 15,360 entries for one volume. A state file is stored instead, and only after a power loss |

## What the model and the tests corrected

My first version reported an excluded copy that replaced an uncertain write as `unverified`, and let it win. The model showed that one transient read error then destroys the only copy of an
acknowledged write. Such a copy is now not good at all. It also found that a restored image could undo a flushed write whose sync only one log recorded, and that a resyncing peer's marks let damage to a degraded write stand.
The random test of invariants then found that the refused copy matched the checksum that was meant to fail its reads.

The damage matrix then exchanged the content of two images in place during a rack outage. For the few unlisted writes, "the primary's copy stands" served the other volume's data and overwrote the real write.
The design requires each node's own image, and nothing enforced that without the probes. Calling an image restored by a sample would fail reads after an ordinary outage, when one hot block is all that the sample holds.
So the sample only chooses between two copies that may both stand, where a wrong choice is harmless. It is read once, before any repair, and stored with the marks.

## Size, from cb9df79 to fce15e5

Lines are those of `wc -l`, without tests; the oracle is `test/simulation/oracle*` without its self-test. Rules are the lines that start with `if` or `case`.
The inputs of `Decide` are the fields of `Block`, with those of `Evidence` counted for each side. The oracle's are the fields of its structs.

| | Inputs | Rules | Boolean operators | Fault points | Lines |
|---|---|---|---|---|---|
| `recovery` | 35 to 26 | 75 to 47 | 202 to 98 | 44 to 8 | 774 to 507 |
| The oracle | 61 to 56 | 98 to 83 | **171 to 231** | | 1,185 to 1,067 |

So the oracle is shorter, but its conditions are longer.

## The first million seeds

**They do not pass yet.** `TestRandomFaults` ran at about 17 seeds a second on each core.

| Code | Seeds | Failed |
|---|---|---|
| Before most of the fixes below | About 590,000 | 41 |
| The same, with `-min-storage-faults 3` | 76,800 | At least 14 |
| Halfway, with `-min-storage-faults 3` | 320,000 | At least 22 |
| fce15e5 | 1,000,048 fresh ones | 19 |

The sweeps found these faults of the product, which are fixed. About as many failures were errors of the oracle.

- After an outage, one transient read error let an older copy overwrite a write that its node had synced. The oracle had been loosened to excuse that.
- A second restore within one boot passed for a power loss, although the run directory held the tail of a later log.
- The run directory exposed no restore until a boot had stored its superblock. A backup accepted its own exclusion of the peer, which it had never proposed.
- A rolled-back catalog replaced a lost one, and a volume vanished from the list.
- An empty or rolled-back node's equal bytes confirmed what an interrupted write had left. A block that one node had rejected could stand as an unlisted write.
- Reads failed beside a good copy: after a later connection's checkpoint, a replaced image, or one failed fetch.
- A replay did not report unexplained bytes, and a mark hid a dropped write.
- The peer was readmitted after one failed write-back. It still is after eight, against the design, because only a listed peer can take over from a failing disk.
- Recovering 2,000 unsynced writes to one block took a turn of over 100 ms.

One fix was wrong at first. It suppressed a replay's false report by storing no previous checksum, which also skipped the quarantine. The review found that.

### What is open

These seeds fail on fce15e5, and are not diagnosed:

| Failure | Seeds |
|---|---|
| A read returns stale zeros | 62554123, 61946544 |
| Damage is served without a report of `unverified`, or is copied | 62453006, 61769668, 61974745 |
| Unexplained bytes are overwritten and not kept | 62245041, 62211263, 62013731, 61795257 |
| A read fails beside an intact copy, or `no-good-copy` is false | 62855931, 61744261, 61835624, 61893002 |
| Damage is not reported | 62328543, 62533848, 62508356, 62750668, 61683105 |
| The pair does not become idle | 62455653 |

These are known from earlier sweeps and from the review:

| Case | State |
|---|---|
| A node's metadata is restored to before a volume existed, and its peer is restored unnoticed. Its image is overwritten, and nothing is kept | The oracle excuses it as an empty node, which is too wide. Marking the new replica `Restored` fixes it where the node knows of its rollback |
| A resync is interrupted, and the source's copy of an already copied block is damaged under an old uncertain write (41233996) | The damage replaces the intact copy, which is kept, as `unverified` |
| In a marked region, the only copy of an unacknowledged write is damaged | Reads fail, although the other node holds the acknowledged version |
| A repair in a marked region meets a full disk (41011324) | The pair is not checked within a minute |
| A replay of a restored group log undoes a later write | The bytes are kept. No report follows if one sector equals a payload's |
| A clone has replaced a sole node, and the witness loses data | The original now needs its latest renewal at the witness, or its peer. Two writers remain possible through the peer, or with a backup of the witness from between that renewal and the takeover |
| The model fails `CLONE ONE_WITNESS_WIPE`, so the counterexample of `NO_LATEST_RENEWAL` proves nothing | It lacks the product's wait for a confirmed degraded record. With `is_witness_confirmed && is_degraded(WITNESS)` added to `may_have_lost_lease`, its 8 million states pass |
