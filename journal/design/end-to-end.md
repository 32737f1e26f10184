# End-to-end tests

## The problem

The simulator runs the real engine on fake disks and sockets, and the front ends are tested on a memory device. Neither shows
that QEMU, libvirt, the hooks, a full file system and two daemons work together. `test/e2e` takes real pairs through
operators' incidents. Nearly every test ends with `qemu-img compare` of the images, a full verify, and no stored report.

```sh
go test ./test/e2e                             # 123 s on two busy cores; needs root for loop devices and mounts
go test ./test/e2e -v -full -parallel 3        # full sizes and default timeouts: about 4 minutes on 18 CPUs
```

Without `-full` the timeouts are long, so that a busy machine causes no exclusion. No test has a speed threshold: stalls are logged.

All figures below are from a 32-vCPU AMD EPYC VM, on 18 CPUs shared with other work (load average 30 to 55), with QEMU 7.2
under emulation. Latencies on such a machine are upper bounds.

## Results at full size

Two runs, one on ext4 and one on tmpfs. Every test passed in both.

| Incident | Result |
|---|---|
| 100,000 writes of 512 B to 1 MiB from a changing buffer, beside `peak` | Identical copies; no digest failure, reconnect or report |
| The same without the freeze copy | A digest fails within 20 to 30 ms of large writes, and at the first check of `peak`, after 1 s |
| A payload bit, then an offset bit, flipped on a plaintext link | Each counted once. The secondary's image is unchanged until the write is sent again |
| 10,000 writes of 128 KiB outstanding on 40 x 100 GiB | Pool at most 32 MiB; process at most 93 MiB without guest memory. The slowest guest has 92 to 98% of the mean progress |
| Node and QEMU killed while the guest syncs files | `qemu-vms` restarts it on the survivor; 300 of 300 files intact; `e2fsck` clean |
| 20 `kill -9` of the daemon under Linux | No I/O error; longest stall 1.17 and 1.23 s |
| Stale QEMU and 128 pending writes, after a takeover, 90 s and a failback | Both guests refused; newer data intact |
| A full tmpfs or ext4, metadata included: either node, both, a sole survivor, across restarts | Recovers unattended. Guests stall for 0.7 s when the secondary fills |
| 8,600 connections to the sockets of one pair | Guests stall for at most 25 ms; a new volume can still be created |

## Rolling upgrade: QEMU 7.2 cannot meet 1 s

SIGTERM and restart of the secondary and then the primary, under `peak` on 40 volumes. Five runs, in milliseconds. The
first three columns count from the primary's SIGTERM.

| Storage | Exit | New process answers | Serves | Longest stall, `twindisk-guest` | Longest stall, Linux in QEMU |
|---|---|---|---|---|---|
| ext4 | 255 | 351 | 441 | 552 | 1,240 |
| tmpfs | 135 | 233 | 364 | 530 | 1,180 |
| tmpfs | 95 | 155 | 243 | 356 | 1,100 |
| tmpfs | 854 | 919 | 1,009 | 1,146 | 1,260 |
| tmpfs | 147 | 239 | 374 | 613 | 1,300 |

`twindisk-guest` reconnects every 20 ms, and so shows the daemon's share. QEMU waits `reconnect=1`, a whole second, from the
moment that the socket closes, and 7.2 has no smaller unit. The guest's own measurement adds one iteration of its loop.
In the slow run the primary had left its peer 30 ms after the signal, and spent the other 820 ms in the rest of its shutdown.

Two options remain, neither tried: `reconnect-ms` of QEMU 9.2 and later, which was not available, and passing the connections
and their negotiated state to the next process.

## Failover and resync

`bench/failover.sh` on tmpfs, two runs.

| Measure | Target | Result |
|---|---|---|
| Worst stall, secondary crashes | 200 ms | 51, 28 ms |
| Worst stall, secondary silent | 1 s | 826, 585 ms |
| Survivor serves | 5 s | 3.10, 3.05 s |
| Old primary in sync under `peak` | 10 s | 5.5, 4.2 s |
| Copied after a primary crash under `uniform`, with 163 MB written since | follows the writes | 141, 141 MB |
| Idle resync, as a share of the rate of mirrored 128 KiB writes | 80% | **36%, 25%** (721, 601 MB/s) |
| Write p99 during resync, against in sync | 2x | **47x, 46x** (1,619 and 695 ms) |

In a recording of a third run, only the four busiest volumes had writes over 100 ms. Their backlog grew and drained steadily, with no
single pause, and had begun before the resync did, so CPU contention is part of it. Resync takes four volumes at a time, by their order, which
here selects exactly those four. This needs a quiet machine to separate.

## A false mismatch

One of 152 test executions found differing images on a pair that was in sync. The pool still held 472 KiB. An interrupt made `twindisk-guest`
abandon its writes in flight, and the comparison raced with them: a stress loop reproduced it three times, and each time a second
comparison and verify found the copies equal. The interrupt also skipped the read-back, which silently weakened the tests that ended a
load that way. SIGUSR1 now ends the load but finishes the run, and the tests require that something was read back.

## Limits

- A killed process keeps the page cache, so these tests do not cover power loss.
- One `libvirtd` in session mode stands for both servers, and its domain has no operating system. A planned switchover is tested only where the guest ignores the power button.
- The metrics endpoint serves 64 connections at a time, so idle ones can delay scrapes. Guests are not affected.
