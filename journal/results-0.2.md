# Fault tests of releases 0.2.0 and 0.2.1

These results predate the write log. They all passed while one crash plus one flipped bit could destroy the good copy:
[simulator.md](simulator.md) says why.

## The campaign and the simulator

These runs of commit 6e5bf5b found no violation, and the campaign caught all 15 planted faults. They ran up to three at a time on a 32-core AMD EPYC
virtual machine. [final-check.md](final-check.md) has the seeds, the runs that failed, and earlier runs.

| Run | Size | Checked | Duration |
|---|---|---|---|
| `twindisk-campaign run --dir /dev/shm/campaign --pairs 30 --faults 2530 --extents 16 --rate 500 --volume-size 32MiB --seed 90531` | 2,530 faults, 46 of each of the 55 kinds | 10.4 million acknowledged writes, 1.9 million reads | 7.3 minutes |
| With `--power-loss --pairs 24` | 1,072 faults, 16 of each of the 67 kinds; 293 MB of unsynced changes destroyed | 4.3 million writes, 1.0 million reads | 4.3 minutes |
| With `--power-loss --pairs 16`, only `failing-syncs-and-kill-both-*` | 1,000 faults | 2.7 million writes, 0.5 million reads | 4.0 minutes |
| On an ext4 disk, with `--pairs 8 --large-percent 10` | 550 faults | 2.3 million writes, 0.4 million reads | 5.6 minutes |
| With `--power-loss --pairs 8 --rate 1000 --large-percent 50` | 469 faults, 462 of them begun while lanes carried data | 2.5 million writes, 36 GB on lanes | 6.4 minutes |
| The same on an ext4 disk, with `--pairs 7` | 402 faults, 397 of them begun while lanes carried data | 2.1 million writes, 45 GB on lanes | 8.4 minutes |
| `go test ./test/simulation -run TestRandomFaults -seeds 100000 -first-seed 9100001` | 100,000 seeds | Every reply, against both simulated disks | 7.3 minutes on 10 CPUs |
| The same with `-run TestRandomWitnessLosses -seeds 20000` | 20,000 seeds | The same | 3.1 minutes on 10 CPUs |

**Seed 9081862 of `TestRandomFaults`, outside that range, fails.** It loses an unflushed write within a limit of promise 1, which the simulator's
checker does not excuse: the secondary's daemon crashes, the primary's disk fails a sync, and its daemon crashes 0.14 ms later.

The tables give the first run's median and worst stall in seconds, with default timeouts and a load average of about 45. A fault's stall is the longest
interval in which a volume acknowledged no write. It includes the time for which the fault keeps both nodes from serving.

| Fault | On the primary | On the secondary |
|---|---|---|
| `cut-from-*` | 0.47 / 0.59 | 0.46 / 0.59 |
| `empty-disk-*` | 1.26 / 3.10 | 0.03 / 0.12 |
| `isolate-*` | 3.10 / 3.20 | 0.48 / 0.61 |
| `kill-amid-sync-*` | 0.18 / 0.26 | 0.04 / 0.11 |
| `kill-and-old-image-*` | 3.10 / 3.50 | 0.04 / 0.10 |
| `kill-late-*` | 3.06 / 3.16 | 0.04 / 0.10 |
| `kill-quick-*` | 0.42 / 0.73 | 0.04 / 0.11 |
| `kill-silent-*` | 3.11 / 3.23 | 0.48 / 0.64 |
| `lose-witness-replies-*` | 1.21 / 3.50 | 0.49 / 0.61 |
| `old-disk-*` | 1.38 / 3.13 | 0.03 / 0.09 |
| `old-image-*` | 1.18 / 1.31 | 0.02 / 0.05 |
| `pause-long-*` | 3.11 / 3.19 | 0.48 / 0.61 |
| `pause-short-*` | 0.62 / 1.19 | 0.44 / 0.58 |
| `peer-restart-and-old-image-*` | 3.05 / 3.12 | 0.12 / 0.26 |
| `second-fault-on-rejoin-*` | 3.04 / 3.81 | 0.50 / 3.91 |
| `stop-late-*` | 3.10 / 3.19 | 0.03 / 0.06 |
| `stop-quick-*` | 0.40 / 0.70 | 0.03 / 0.11 |

| Fault | Stall |
|---|---|
| `cut-connection`: one stuck connection is replaced after twice `disk_timeout` | 0.51 / 10.20 |
| `cut-everything` | 3.02 / 4.57 |
| `cut-everything-long` | 16.66 / 17.04 |
| `cut-link-long` | 0.48 / 0.61 |
| `cut-link-short` | 0.36 / 0.55 |
| `cut-witness` | 0.03 / 0.15 |
| `damage-read-blocks` | 0.03 / 0.12 |
| `damage-unwritten-blocks` | 0.00 / 0.07 |
| `damage-written-blocks` | 0.00 / 0.06 |
| `empty-witness` | 0.04 / 0.14 |
| `isolate-long-timeout`, without its guests' pause until the takeover | 0.20 / 0.32 |
| `kill-both` | 0.62 / 3.92 |
| `kill-witness` | 0.03 / 0.10 |
| `kill-witness-and-node` | 2.61 / 4.18 |
| `old-witness` | 0.12 / 3.15 |
| `old-witness-and-stale-node` | 5.09 / 5.72 |
| `reset-connection` | 0.04 / 0.14 |
| `reset-link` | 0.04 / 0.30 |
| `start-stale-node` | 4.56 / 5.19 |
| `stop-both` | 0.37 / 3.87 |
| `switchover` | 0.08 / 0.19 |

## Saturation

One run on two CPUs of an AMD EPYC virtual machine, shared by both nodes, the witness, the guests and two busy loops, passed with
67 million writes (37,000/s) and a longest stall of 148 ms. The peaks in each 10 minutes were:

| Node | Anonymous RSS (MiB) | Goroutines | File descriptors |
|---|---|---|---|
| Primary | 83, 76, 76 | 219, 246, 246 | 343, 344, 343 |
| Secondary | 86, 75, 75 | 101, 102, 102 | 183, 183, 183 |

On commit c75adf7, 12 minutes on four CPUs passed with 45 million writes and a longest stall of 62 ms. The RSS peaked at 107 MiB. It rises by about
25 MiB after five minutes, so a run of six minutes failed the memory rule.

## Fuzzing

Each of the ten targets ran for 10 minutes without a crash, and no process exceeded 320 MiB.
That gave 0.5 to 5.8 million inputs each, except for the two vhost-user targets, which start a server for each input. These got
10 more minutes with eight workers, for 325,000 and 425,000 inputs in all. On commit c75adf7 each ran for one more minute, without a crash and within 326 MiB.

## Across machines

In 10 minutes at 20,000 writes/s with a burst every 5 s, on loopback, the heap of `drive` stayed between 65 and
116 MB, and was 92 MB at the end. Its record took 218 MiB, and `judge` took 28 s.
