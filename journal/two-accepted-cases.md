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
