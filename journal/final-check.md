# Repeating the promise check on the final code

## Problem

The published campaign figures came from several commits, and the scheduler, the heartbeat and the start-up checks changed
after some of them. On separate machines, only 89 of the 713 faults were distinct injections, and only 33 of those were random.

## Runs on commit 94af880

All were built from an archive of the commit, used new seeds, and ran once. No check was changed.
[docs/guarantees.md](../docs/guarantees.md) and [docs/fleet.md](../docs/fleet.md) have the figures.

| Run | Seeds | Size | Violations |
|---|---|---|---|
| Separate machines, 8 pairs | Faults 80301 to 80303, guests 80321 to 80328 | 405 injections, 405 pair-level faults | 0 |
| One machine, 30 pairs | 80311 | 2,100 faults | 0 |
| One machine with simulated power loss, 24 pairs | 80312 | 840 faults | 0 |
| `TestRandomFaults` | 200001 to 300000 | 100,000 seeds | 0 |

## Separate machines

Applying each fault to all pairs gave many faults, but few distinct ones. This time a seeded generator drew a schedule for each
pair: the kind, node or role, duration and gap. The hypervisor injected 113 faults (power loss, partitions, loss, delay and disk
limits), and `bench/fleet/node.sh` the other 292. The hypervisor allows one partition at a time and a limited number of steps, so
the rarer network faults have only 3 to 9 samples each. Its steps ran up to 4 s late, so gaps between faults differ from those drawn.
The generator is specific to that hypervisor, and is not in the repository.

- About 8 faults struck a pair that was not in sync, most of them by design.
- The checker saw 13 rollbacks of unflushed writes. `judge` accepted each, because both nodes had lost power in its interval.
- Nodes lost power 87 times. In four cases the node was not in sync, so those images have no order to check.
- `judge` needed 10 to 25 s for each crash image, so the images were also divided among the idle nodes to finish sooner.
- `verify run` found no difference at the end, and every stored report was `unclean-restart`.
- The emptied disks gave no report. The manual had said that an empty disk is reported as `old-disk`, and was corrected.
- The worst stall after a SIGSTOP of the primary, 5.8 s, came while the pair was still repairing an unclean restart of both nodes.

Not repeated on this commit: machine replacement, witness failures on separate machines, the fleet of 402 pairs, scaling,
saturation and fuzzing.

## Earlier runs

| Run | Commit | Size | Violations |
|---|---|---|---|
| [Separate machines](separate-machines.md) | Three commits | 713 pair-level faults from 89 injections, 174 million writes | 0 |
| Two rehearsals of the new schedule | 718575e, 12f23ed | 25 and 87 faults | 0 |
| One machine, seed 5, 42 kinds | After the fixes in [promise-check.md](promise-check.md) | 2,100 faults, 8.9 million writes | 0 |
| Simulated power loss, without `cut-everything-long` | Not recorded | 820 faults, 151 MB of unsynced changes destroyed | 0 |
| Simulated power loss, seed 11, 45 kinds | a431e1f | 2,025 faults, 586 MB destroyed | 0 |
