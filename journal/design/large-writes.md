# Large writes

## Problem

The target is 2 GB/s with TLS on three cores per node, also for one volume, and twice QEMU quorum's rate in plaintext. One volume had one event
loop and one connection, and reached 0.7 GB/s.

## How it was measured

32-vCPU AMD EPYC VMs (Zen 3) with other tenants on the host, both nodes and the guests on one VM, tmpfs, vhost-user, runs of 2 s:

```sh
env SECONDS=2 VOLUMES=1 bench/measure.sh tls vhost-user tmpfs saturate --touched 1GiB --warmup 500ms --block-size 128KiB --depth 32   # one volume
env SECONDS=2 bench/measure.sh tls vhost-user tmpfs saturate --touched 1GiB --warmup 500ms --block-size 128KiB --depth 320           # 40 volumes
env SECONDS=2 bench/measure.sh tls vhost-user tmpfs uniform --touched 1GiB --warmup 500ms --block-size 128KiB --rate 15300           # 2 GB/s
```

Variants were switches in one binary, and alternated. Each figure is one run, rates are in GB/s, latencies in µs, and cores are primary + secondary. Tables come from
different VMs, so compare only within one. Profiles are `perf record -e cpu-clock -g`.

## The roofline

Three cores at 2 GB/s are 1.5 ns per byte. With one volume on one worker, at 0.65 GB/s, a byte cost:

| ns per byte | Primary | Secondary |
|---|---|---|
| `sendmsg`, which on loopback includes TCP's receive path | 0.47 | 0.16 |
| `recvmsg` | under 0.02 | 0.19 |
| AES-GCM | 0.32 | 0.32 |
| `pwrite` | 0.20 | 0.19 |
| Copies: the freeze copy, `crypto/tls`, the socket's queues | 0.15 | 0.07 |
| CRC32C | 0.06 | 0.07 |
| The rest: scheduling, polling, checksum table, verify | 0.30 | 0.46 |
| Total | 1.50 | 1.46 |

So the budget is met only with three cores that never idle and never miss the cache, and no single term is large enough to change that.
Go's AES-128-GCM, which TLS already selects, encrypts 2.4 GB/s per core here, and AES-256 2.1. The kernel lacks `CONFIG_TLS`, so kernel TLS was not tried. The copies
into TLS records and the socket's queue are 3% of the primary, and the allocations of `crypto/tls` are not among the profile's leading entries, so they stay.

## One volume

| Attempt | Rate | Cores |
|---|---|---|
| Before | 0.68; 0.75; 0.71 | 1.7 + 1.8 |
| No second worker | 0.92; 0.92; 0.92 | 1.0 + 1.0 |
| The whole link on a loop of its own, 2 workers | 1.24; 1.20; 1.08 | 2.0 + 2.0 |
| The whole link striped over 2 such connections, 3 workers | 1.51; 1.56; 1.55 | 2.9 + 2.8 |
| Over 4 connections, no limit on workers | 1.48; 1.55; 1.42 | 3.6 + 3.4 |

A saturated loop made the scheduler add a worker, which took every other turn to a cold cache. Letting the worker keep its loop did not
help (0.61; 0.75 against 0.62; 0.67), but the scheduler's limit of one worker per busy loop does.

Striping the whole byte stream, by offset, is simple and hurts everything else, because each frame is copied twice more and changes cores twice:

| | One connection | Striped over 2 |
|---|---|---|
| `peak-4k` p50 / p99 | 90/391; 87/341; 84/285 | 123/431; 118/488; 126/442 |
| `peak` p50 / p99 | 123/614; 115/563; 117/594 | 194/647; 176/858; 180/712 |
| 40 volumes, rate | 5.23; 5.20; 5.20 | 3.88; 3.89; 3.80 |

`journal/striping.patch` in commit 87073e3 holds that prototype, and most of the switches.

### Lanes, which were kept

Headers and small payloads stay on the volume's connection and loop. Only a large payload of a volume that dominates the node takes one of two *lanes*,
which its header names. The lane encrypts straight from the pool's buffer. The receiver still handles frames in header order, so epochs, receipts
and replay are unchanged. Lanes are offered by ALPN and dialed on first use, so 400 quiet volumes and older peers see no difference.

| Commit d5c8d09, against an earlier build with lanes off | Without lanes | With lanes |
|---|---|---|
| One volume, rate | 0.87; 0.93; 0.82 | 1.97; 1.98; 2.20 |
| cores | 1.0 + 1.0 | 2.9 + 2.9 |
| `neighbor`, quiet guests' p50 / p99 | 86/316; 80/842; 77/572 | 107/293; 102/462; 94/295 |
| total rate, and cores | 0.81 to 0.84, on 4.0 + 3.0 | 1.87 to 1.93, on 6.0 + 4.9 |
| `peak` p50 / p99 | 107/529; 82/465; 101/502 | 117/594; 86/459; 108/547 |
| `peak-4k` p50 / p99 | 82/279; 63/207; 82/263 | 78/288; 65/228; 74/247 |

One volume is now at the target, with a median 1% below it. `peak` rarely has the 512 KiB in flight that a lane needs. Its ranges overlap, although its medians are 7 to 9% higher.

In plaintext, lanes gave 1.56; 1.60; 1.63 on 2.9 cores, against 1.66; 1.15; 1.51 on one, so they are used only with TLS.

**What stops it.** At 1.48 GB/s the primary's lanes took 1.45 cores, and the volume's loop 0.81: `pwrite` 0.29, the freeze copy 0.20, CRC32C 0.09, small
system calls 0.09 and the rest 0.14. The secondary's loop took 0.82, of which 0.17 were `sendmsg` for replies. That loop is serial, and its 0.55 ns per byte were a
limit of 1.8 GB/s, which is why four connections gave no more than two. The final build drops the [early Received](receipt.md) for lanes, and reuses buffers per CPU (below). Going much further needs
disk writes on other cores as well, and so more than three.

## Forty volumes

At saturation a byte costs the primary 2.5 ns instead of 1.5. In a profile (of a slower run) the difference is in the copies, whose source or target another core has cached: the
freeze copy and TLS's copies took 20% of the primary, and the copy into the pool's buffer 16% of the secondary. At a fixed 2 GB/s, a quarter to a third of 6.2 + 4.9 cores
was polling and scheduling, which buy latency.

| Attempt | Rate | Cores | Kept |
|---|---|---|---|
| Before | 5.00; 5.03 | 12.6 + 9.2 | |
| A large buffer is reused on the CPU that released it | 5.54; 5.61 | 13.3 + 8.9 | yes |
| Huge pages for the pool | 5.14; 5.04 | 12.6 + 9.4 | no |
| One `sendmsg` per 256 KiB instead of per 64 KiB | 4.83; 4.97 | 13.2 + 8.6 | no |
| 256 KiB in flight per volume instead of 2 MiB (one run, slower VM) | 3.06 against 3.16 | 11.2 + 8.8 | no |

Buffer reuse, on another VM: 5.78 and 4.41 against 5.29 and 4.85, with a host that was busy in the second round. Per core, the secondary gained 16 and 19%, and the
primary 4 and 8%. `peak` p99 was 586; 618 against 543; 647. With all of these but the last, a fixed 2 GB/s took 5.6 + 4.4 cores (one run).

Commit d5c8d09 misses the CPU target for 40 volumes, and the plaintext one:

| Load | Rate | Cores |
|---|---|---|
| TLS, a fixed 2 GB/s | 2.01 | 6.1 + 5.0; 5.4 + 4.5; 5.9 + 4.9 |
| TLS, saturated | 5.87; 5.56; 5.62 | 13.5 + 9.4 |
| Plaintext, saturated | 6.57; 6.64; 6.50 | 14.3 + 8.1 |
| QEMU quorum over NBD | 7.17; 6.62; 6.34 | 7.6 + 5.4 |

In an earlier plaintext profile the two nodes spent 2.6 + 1.6 ns per byte, of which the kernel's copies for TCP and tmpfs, the freeze copy and CRC32C are 54%. At the final 3.4 ns for both, twice the peer's rate
would take more cores than the VM has, beside the guests' five.

## Turn budget and chunk size

`turnBudget` is what one turn sends or receives, and a chunk is the largest part of a request. Both are 128 KiB.

| | 128 KiB (kept) | A turn budget of 512 KiB | Chunks of 32 KiB |
|---|---|---|---|
| 40 volumes, rate | 5.29; 4.85; 5.19 | 5.64; 5.39; 5.53 | 4.09; 3.80; 4.25 |
| `peak` p99 | 543; 647; 520 | 546; 572; 558 | 647; 764; 571 |
| `neighbor`, quiet guests' p99 | 1,077; 390; 1,961 | 374; 1,659; 524 | 3,568; 1,196; 490 |
| `neighbor`, total rate | 1.54; 1.69; 1.70 | 1.66; 1.58; 1.73 | 1.28; 1.21; 1.31 |

The third run is from another VM. Small chunks lose a fifth of the rate and help no tail. The larger budget gains 7% at saturation, but quadruples the longest
turn, and the `neighbor` tails are too noisy to show that this is free. The rate is already past its target, so the budget stays. Chunks above 128 KiB would
change the wire format, and were not tried.

## Connection count

One connection per volume was chosen over a few shared ones (see [the write path](write-path.md)). Fewer connections were not built, but their limit was measured: a
connection is one cipher stream on one core, so it carries at most 0.9 GB/s with its disk writes, and 1.2 GB/s without. The tables above have 1, 2 and 4 connections per volume.
