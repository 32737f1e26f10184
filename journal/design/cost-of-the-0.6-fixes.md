# What the fixes after 0.5.0 cost

The releases alternated on an otherwise idle 32-vCPU AMD EPYC VM. Each cell lists every run. The later code also has the speed work that preceded these fixes, so no gain below is theirs.

## Writes

`env SECONDS=10 bench/measure.sh bin guest peak`, and the same with `STORAGE=loop` and `--rate 10000`. Every run held its rate.

| | a9d18a25 | 2722c401 |
|---|---|---|
| p99 on tmpfs at 20,000 writes/s, µs | 758, 613, 626 | 520, 522, 493 |
| Cores there | 4.3, 4.2, 4.1 | 4.0, 4.0, 3.9 |
| p99 on private disks at 10,000 writes/s, µs | 1,327, 1,112, 1,258 | 1,189, 908, 876 |
| p99.9 there, µs | 3,547, 2,660, 3,353 | 3,721, 2,316, 3,252 |

## A crash of the secondary

`env SECONDS=8 STORAGE=loop bench/measure.sh bin failure crash peak --rate 10000`.

| | a9d18a25 | fce70ab2 |
|---|---|---|
| The guests' stall, ms | 38, 24, 21 | 50, 48, 40 |
| p99 during the resync, as a multiple of that before | 150, 9.0, 8.0 | 116, 3.4, 6.8 |
| Time until the pair is in sync, ms | 5,816, 6,117, 6,267 | 6,534, 6,423, 6,025 |

**The stall has doubled,** and is at its target of 50 ms. An exclusion now checks each image's path ([L126](../bugs/L126-unlinked-image-of-secondary.md)) and causes a checkpoint (S652). [The check causes the stall](checkpoint-pace.md#the-checkpoint-at-an-exclusion), and has since become parallel.

`event fail-a peak` gave no result on either commit with those settings. That did not repeat on three vCPUs, where [it has a result](resync-beside-guests.md#other-figures), as it has for a9d18a25. That page also traces the p99 during the resync.
