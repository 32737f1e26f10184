# The limit of 1,024 volumes, and a long list of reports

## Problem

On an overloaded host, 0.5.0 needed 15 to 25 s to restart with 1,024 volumes, 150 to 250 s to create them, and 30 to 110 s to attach their clients. None of that had been profiled.
100,000 damaged blocks were repaired at 1,000 a second. [S772](../bugs/S772-connection-burst-causes-failover.md) and [S773](../bugs/S773-clean-stop-with-many-vms-causes-failover.md) have their own pages.

## Figures

Both nodes, the witness and the client shared three vCPUs of a host with a load average of 140 to 290. Volumes are sparse, of 1 MiB, and one process attaches them all over vhost-user.
A start lasts from the launch until an NBD write has succeeded. Ranges are of three alternating runs, or six on ext4. "After" also has the other changes up to d3acb78f.

| Seconds | bbcee094 | After |
|---|---|---|
| 1,024 volumes on tmpfs: clean stop | 1.2 to 1.4 | 0.5 to 0.6 |
| Start after it | 2.9 to 3.0 | 1.3 to 2.2 |
| Start after SIGKILL | 2.5 to 3.8 | 1.1 to 2.1 |
| Takeover, of which 3 s are `takeover_timeout` | 3.1 | 3.1 to 3.2 |
| Attaching all, one after another | 6.5 to 7.5 | 4.0 to 7.7 |
| Creating all (two runs, and one) | 71 to 83 | 74 |
| 370 volumes on a busy ext4: clean stop | 1.9 to 2.9 | 1.5 to 5.2 |
| Start after it | 3.4 to 6.5 | 2.7 to 5.3 |
| Repairing 100,000 scattered blocks (one run each) | 98 | 43, and 20 on a quieter host |
| Start with its 50,000 reports | 1.9 to 2.2 | 1.6 to 1.8, and 1.3 on a quieter host |

The worst stops on ext4 are slower than before. A full test run shared that disk, and the cause was not traced.

## Changes

| Cause | Change | Gain by itself |
|---|---|---|
| `Replica.load` held the store's lock, so volumes loaded one at a time although the catalog opens 64. The CPUs were half idle | Loads share the lock, and still exclude checkpoints | Loading took 2.2 s, and then 0.9 s, under `perf`, together with the next row |
| `claimPeerSlot` built a map of all replicas, and each opened volume compared the whole catalog | Once, or only if all slots are taken | 0.18 s of CPU time in a start |
| `Catalog.With` copied all entries twice for each opened or merged volume | It returns an unchanged catalog as it is | 0.27 s of CPU time in a start |
| Each change of the catalog compared all names for each serial number, and searched the list for each server | Only a name of 20 bytes or more can be ambiguous. The servers use a set | A tenth of a creation's CPU time, which is within the noise of its duration. Neither has a test of its own |
| Each store of the clients encoded them all | Each grant caches its JSON, beside the values that it encodes | 2.8 s of CPU time for 1,024 attachments became 0.5 s |
| Each batch of reports listed and sorted the log, while repairs waited for it | Above 1,024 reports, the summary follows a second later, or when a command needs it | It was 97 of 206 s of CPU time |

A dirty flag for the clients' cache was rejected: one missed assignment would silently lose a change, and the comparison costs 0.1 ms for 1,000 VMs.

## Room for 1,024 VMs

They did not fit. By calculation a running VM takes about 400 bytes, and 570 with names of 48 bytes and 16 queues, of the 256 KiB that admit new clients.
Raising that share of the slot was rejected, because 1,024 VMs can grow to just over 1 MiB, and an overflow panics. The slots now have 3 MiB.

A region of another size is erased when it is mapped, so the larger one has a new name. A node that finds a record in the old one keeps that until its reboot, so 0.5.0 still has its clients after a failed upgrade.
The first attempt had slots of 4 MiB, and `TestPrimaryRestartsWithFullRunDirectory` showed that those do not fit a run directory of 8 MiB.

## What stands in the way

| Miss | Measurement |
|---|---|
| A start with 1,024 volumes takes more than 1 s | Loading now saturates the three CPUs, at about 2 ms for each volume with a flat profile: five opens, each with a sync of its directory, the state's stripes, and a thread's wake-up for each step. The session and 3,072 sockets take 0.5 s more. No host with more CPUs was timed |
| A creation is linear in the volumes: 0.1 s for the last ones | Each node examines every image, so that no new volume takes another's (18% of the CPU time). The whole catalog is written four times and sent twice (30%). Less needs deltas in the format and the protocol |
| An attachment is linear in the attached volumes: 4 ms | It writes the VM history twice (26%), and each call reports all grants |
| A start with 50,000 reports | `OpenLog` decodes the snapshot and all 256 update files, also the stale ones: 0.8 s. Each node then decodes the peer's whole list on its control loop |
