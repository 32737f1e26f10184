# Checking membership with a model

## Problem

The first Spin model covered exclusion, rejoin and the write path. Leases, old disks, writes during resync and
a seal's term limit had only been reasoned about. The implementation had also moved away from that model: two
complete nodes now resume by replay with no resync, and a primary serves while it is the source of a resync.

## What the new model found

**Replay can leave the copies different.** The first run failed `copies_are_identical` in 21 steps:

1. P is the sole node. Its resync of S finishes, and it sends the rejoin swap.
2. S receives write w. P crashes before it writes w.
3. P restarts, reads a record that still lists it alone, and so becomes complete.
4. The swap lands. S adopts the record before it notices the disconnection, and so stays complete.
5. Both are complete under one record, so they resume by replay. P has nothing to replay, and only S holds w.

The wrong assumption was that a complete primary still has its unfinished writes. One option was to keep a node
with a pending rejoin from becoming complete. It was not modelled, because it leaves a primary that holds every write
unable to exclude a dead peer. The model instead requires a volatile flag, set when a resync finishes, for a
replay (`NO_REPLAY_CHECK`).

Three more rules were suspected while writing the model, and their switches confirm that they are needed:

- Resynced blocks stay dirty until a checkpoint, not only until the target has synced. Otherwise a backup from before
  the resync has the current number, and nothing records what it lacks (`NO_CHECKPOINT_AFTER_RESYNC`).
- The primary stores the secondary's number before it drops writes from the in-doubt set (`NO_LEARN_BEFORE_DROP`).
- The source syncs before the target marks itself inconsistent (`NO_SOURCE_SYNC`).

In the model, the node that lifts a seal makes the no-op swap itself. If only the primary made it, a handshake that
fails halfway would lose the debt. That is reasoning only, since the model connects in one step.

Old disks leave three windows, which `spec/README.md` states. They are guards in the model, so the passing search shows
that there is no fourth within its bounds.

## Making the search fit

| Change | Result |
|---|---|
| First draft, old disks, one write | stopped after 5 million states |
| A crash restarts at once, the no-op swap lands directly, flushes are optional, only node 0 is backed up | old disks stopped after 6 million; two writes without old disks finish at 4.4 million |
| Write-through disks and a fixed, worst-case boot ID with old disks | finishes at 7.2 million |
| The backup precedes the write (the test's configuration) | 4.0 million |

The changes within a row were not measured separately. Checkpoint numbers are never bounded: they are only compared with
the one backup's, so each is a bit. Terms are renumbered after each change, as in the first model.
