# Migrations and role changes in 0.5

The timings are from 12 CPUs of a 32-CPU AMD EPYC VM, whose other CPUs were overloaded, on commit 48bd79eb unless stated. Guests were emulated.

## The added pause

Each row is `TestGuestsMigrateBackAndForthBesideLoad` with `-migrations 20`, beside `peak` at 20,000 writes/s on tmpfs. No guest saw an error or a wrong byte.
The cells are the sum of the nodes' steps in ms: p50, p90 and the longest. That sum leaves out QEMU's other D-Bus calls and the vhost-user handshake.

| Run | Other guests' p50, p99, ms | vhost-user | NBD |
|---|---|---|---|
| `qemu-vms`, on 57bf5ae1 | 1.5, 90 | 6.9, 14.9, 20.7 | 10.4, 13.5, 18.2 |
| `libvirt-domains` | 2.3, 189 | 10.2, 16.4, 20.3 | 6.5, 13.6, 18.8 |
| Trial: the workers run the control loop | 5.0, 827 | 10.1, 17.2, 23.8 | 9.6, 16.0, 20.7 |
| Trial: hooks and VMs under `SCHED_IDLE` | 2.1, 17 | 7.7, 10.8, 16.2 | 7.7, 10.6, 11.6 |

A fifth run shared its CPUs with the test suite, had single steps of up to 66 ms, and did not finish its read-back.

The median offer takes 2 to 3 ms, the load 1 to 2, and the claim 2 to 5. They contain three replicated operations, each about as long as the other guests' median write.
The tail shrinks when the migrating QEMUs yield their CPUs, so it is mostly a wait for a CPU: the copy and its encryption peak just then.

| Option | Result |
|---|---|
| Run the control loop on the workers, to save its wake-ups | No gain. The workers have a queue of their own |
| Drop the flush before the offer, since storing an attachment is one too | Not built. It would save one operation of three, and the rule that a save ID follows a flush has a fault point |

So the product is unchanged, and the limit of 20 ms is missed by under 1 ms on these CPUs. A machine with spare CPUs has not been measured.

## Stalls

These are the longest stalls in ms of three runs each, under `peak` with a disk for each node. No guest saw an error.

| Event | 10,000 writes/s | 20,000 writes/s | Limit |
|---|---|---|---|
| `switchover --role-only` | 57, 59, 86 | 83, 97, 69 | 200, with a goal of 50 |
| The primary's disk fails | 87, 85, 121 | 82, 139, 186 | 1,000 |
| It hangs | 1,258, 1,279, 1,292 | 1,305, 1,198, 1,308 | 6,000 |

At 20,000 writes/s these CPUs did not catch up within the run after a role change or a hang: the p99 was still 0.9 and 1.3 s.

T17's ratios were 1.35, 3.89 and 1.97 for `peak-4k`, and 0.61, 2.20 and 3.48 for `peak` at 10,000 writes/s. The medians meet the limit of 3, and one run of each does not. A ratio below 1 shows how noisy the machine was.

## Reboots

Both servers were rebooted in turn under 40 libvirt VMs, and no guest rebooted. The switchovers took 39 and 33 s.

## Faults

| Test | Runs | Failures |
|---|---|---|
| `TestFaultAtEachStep -steps 0`, one seed for each of its seven commands | 68,992 | None |
| `TestRandomCommandsAndFaults` | 3,000 fresh seeds, and runs that were interrupted | One in the first 520 of those, [of the test](test-changes-attach.md) |
| `TestOneVMRunsWithEveryWriteAfterAFaultInAMigration -long` | 110 cases | [S522](../bugs/S522-destination-searches-for-a-prime.md), and [S524](../bugs/S524-guest-oops-after-an-emulated-migration.md), whose case then passed 10 times |
| `test/attach`, `forwarding`, `servers` and `volumes`, on one disk of 1,000 IOPS and 40 MiB/s | Once each | Two large cases of `TestFileByFileRestoreNeedsOneCommand` were still copying or checking after 90 s |
