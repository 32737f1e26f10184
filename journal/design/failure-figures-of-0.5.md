# The runs behind the figures of failures in 0.5.0

The machine is an otherwise idle 32-vCPU AMD EPYC VM. Each cell lists every run. Phases last 2 s, and the pairs are write p99/p99.9 in ms.

## Failures

`STORAGE=loop SECONDS=3 CPUS=0-15 bench/measure.sh SYSTEM failure FAULT peak --rate 10000 --touched 512MiB` on commit 7fe258a5, with the systems in turn.
**Two such runs shared the machine,** on 16 CPUs each. The other's prefill and the loop devices' threads disturbed them: the normal p99 was 0.9 to 5.2 ms. So the stalls say more than any ratio.

| Fault | System | Stall, ms | Normal | Failure | Degraded | Resync | Afterwards |
|---|---|---|---|---|---|---|---|
| `crash` | twindisk | 89; 21; 21 | 1.0/5.5; 1.0/1.6; 1.0/1.6 | 21/26; 19/33; 16/24 | 1.5/6.7; 2.5/6.7; 1.1/2.1 | 116/141; 5.9/9.6; 6.7/12 | 1.8/2.9; 2.0/4.5; 1.7/3.2 |
| | 0.4.0 | 21; 22; 25 | 4.3/7.9; 5.2/7.2; 1.2/2.1 | 17/22; 18/22; 20/25 | 1.5/6.7; 0.9/1.4; 1.5/3.6 | 2.2/3.7; 3.5/11; 2.2/3.1 | 3.0/7.5; 2.6/5.7; 2.2/4.5 |
| `silence` | twindisk | 508; 454; 480 | 1.0/4.6; 1.2/4.3; 0.9/1.4 | 510/524; 457/476; 482/501 | 1.7/4.7; 1.7/2.3; 1.8/3.3 | 275/308; 5.2/11; 16/29 | 6.1/38; 4.0/6.5; 2.0/5.5 |
| | 0.4.0 | 414; 503; 494 | 1.2/5.4; 1.5/4.0; 1.1/1.7 | 417/440; 508/549; 493/516 | 1.1/1.6; 1.2/1.7; 1.3/6.6 | 28/45; 3.9/6.1; 3.5/5.5 | 7.1/11; 4.5/7.3; 3.9/5.9 |
| `takeover` | twindisk | 3,405; 3,450; 3,440 | 1.6/4.8; 3.8/7.5; 1.7/4.5 | 16/44; 14/40; 18/55 | 3.5/5.6; 1.5/2.5; 6.9/14 | 7.5/10; 136/163; 9.3/15 | 2.8/6.1; 3.3/4.7; 3.2/5.4 |
| | 0.4.0 | 3,132; 3,244; 3,046 | 1.4/4.2; 1.5/3.1; 1.8/5.1 | 1.7/7.1; 3.9/8.5; 2.0/6.6 | 0.7/4.4; 0.6/4.3; 0.7/1.4 | 3.2/7.3; 2.8/7.2; 2.1/7.2 | 2.9/6.3; 1.5/3.2; 1.5/3.4 |
| `restart` | twindisk | 453; 455; 409 | 4.0/6.3; 2.6/5.0; 2.3/5.0 | 449/457; 455/489; 398/419 | | 2.0/5.3; 1.5/2.2; 3.2/8.0 | 1.0/2.5; 1.9/3.1; 0.9/1.4 |
| | 0.4.0 | 349; 281; 267 | 4.3/6.1; 3.2/6.6; 4.0/6.7 | 344/359; 275/285; 259/275 | | 1.5/2.8; 2.6/4.7; 4.2/7.4 | 3.2/5.4; 4.6/7.7; 1.7/4.1 |

The survivor served after 3.09 s, against 2.95 to 3.12. The pair was in sync 0.7 to 2.2 s sooner than with 0.4.0 in the runs with a degraded phase. The three resyncs above 100 ms led to [a fix of the pacer](resync.md#a-floor-that-raised-itself), which these runs precede.
The longer restart and takeover were not examined.

The same with `event`, which 0.4.0 cannot run:

| Event | Stall, ms | Normal | Event | Later |
|---|---|---|---|---|
| `role-change` | 51; 44; 52 | 1.0/2.0; 1.0/1.3; 0.9/5.7 | 23/47; 14/40; 28/49 | 4.4/6.2; 4.9/7.1; 5.6/8.9 |
| `fail-a` | 109; 29; 131 | 4.2/7.2; 2.9/7.4; 1.1/7.4 | 87/108; 8.2/25; 105/128 | 4.4/7.7; 3.5/5.4; 6.9/9.0 |
| `hang-a` | 1,228; 1,229; 1,163 | 1.0/1.5; 1.5/6.9; 1.5/3.6 | 1,208/1,242; 1,216/1,258; 1,141/1,174 | 2.4/8.2; 1.7/4.9; 1.3/1.8 |
| `slow-a` | 800; 403; 593 | 1.0/2.4; 1.1/3.4; 0.9/1.9 | 3,188/3,288; 3,171/3,288; 3,003/3,104 | 1.4/1.8; 1.5/3.0; 1.5/5.5 |
| `slow-b` | 392; 403; 403 | 3.1/6.2; 4.9/13; 3.2/5.0 | 3,305/3,423; 3,657/3,792; 3,272/3,423 | 1.8/6.8; 4.9/8.3; 4.1/7.8 |

A sole node had 1.1 to 2.5 ms after `crash` and `silence`. So `slow-a` meets its limit of 1.5 times that, and `slow-b` misses it in two runs, whose normal p99 was as high.
With all 32 CPUs, one earlier run of `role-change` had 1.4 ms later. The cause of 5 ms here is not known: it may be the other run, or the further workers of forwarding on 16 CPUs.

On real machines with a round trip of 3 ms, a role change stalled for 150 to 220 ms. By the code it takes about 25 round trips: up to three control connections of four each, of which one meets the pending swap and one only carries the new term, and then the link's.

## Packet loss

`SECONDS=3 bench/measure.sh SYSTEM lossy PERCENT PROFILE --warmup 10s --touched 128MiB --threads 2` on commit 8f138f49. The five rows ran at once, on 6 or 7 CPUs each.

| Loss and load | twindisk | 0.4.0 |
|---|---|---|
| 0.1%, `peak-4k` at 10,000/s | 1.1/3.8; 0.7/2.6; 1.1/5.1 | 0.7/6.4; 191/207; 0.9/7.4 |
| 0.1%, `peak` at 5,000/s | 1.3/4.0; 3.6/9.8; 1.0/2.5 | 369/571; 25/184; 1.8/203 |
| 1%, `peak-4k` at 1,000/s | 3.8/18; 2.8/15; 3.0/23 | 184/208; 179/206; 1.5/4.6 |
| 1%, `peak-4k` at 10,000/s | 9.0/15; 6.1/15; 11/16 | 199/224; 208/235; 361/525 |
| 1%, `peak` at 5,000/s | 11/17; 2.8/15; 7.2/14 | 650/792; 907/1,009; 525/737 |

## Forwarding

`SECONDS=3 bench/measure.sh bin forwarded peak`, alone on the machine, on commit 8f138f49. The local p99 was 469, 498 and 561 µs, and the forwarded one 811, 831 and 844.
Single runs before [its fixes](forwarding.md#forwarded-peak) had 1.36 times for `peak-4k`, and 1.53 times for `peak` at 10,000/s on loop devices.

## Migrations

`TestGuestsMigrateBackAndForthBesideLoad` with `-migrations 20` and `peak`, on 10 reserved CPUs of a busy machine, on commit 2a7f944e. No guest saw an error or a wrong byte. The cells are the sum of the nodes' steps in ms: p50, p90 and the longest.

| Hook | Writes/s, and their p99 | vhost-user | NBD |
|---|---|---|---|
| `qemu-vms` | 10,000; 22 ms | 6.0, 14.1, 16.7 | 6.4, 15.3, 19.7 |
| `libvirt-domains` | 10,000; 15 ms | 5.6, 17.8, 19.9 | 5.0, 17.1, 21.3 |
| `qemu-vms` | 20,000; 2.9 s, since those CPUs did not carry it | 11.6, 20.1, 22.6 | 11.8, 28.2, 43.5 |

## The series of commit 8dea909d

One run at a time on a 32-vCPU AMD EPYC VM, with `SECONDS=4` and otherwise the commands above. Its vCPUs waited 1 to 28 s for the host in each 95 s, so some runs are disturbed.

| Fault | System | Stall, ms | Normal | Failure | Degraded | Resync | Afterwards |
|---|---|---|---|---|---|---|---|
| `crash` | twindisk | 67; 30; 22 | 1.0/4.6; 1.4/6.6; 1.5/7.0 | 26/29; 29/37; 21/25 | 1.3/4.6; 2.5/7.8; 1.2/4.5 | 145/186; 11/18; 6.1/12 | 2.0/7.1; 2.3/6.1; 1.5/3.9 |
| | 0.4.0 | 23 | 6.8/11 | 16/21 | 1.1/3.2 | 31/52 | 2.9/5.5 |
| `silence` | twindisk | 513; 457; 502 | 0.9/2.3; 2.5/4.5; 0.9/3.3 | 518/554; 476/501; 505/524 | 1.2/2.3; 11/27; 1.0/1.4 | 100/124; 11/18; 4.1/7.4 | 2.4/6.7; 3.5/5.6; 10/24 |
| `takeover` | twindisk | 3,204; 3,291; 3,274 | 0.9/4.7; 1.5/2.9; 0.9/5.6 | 6.1/32; 4.6/16; 7.2/18 | 1.5/6.5; 1.8/5.2; 1.4/7.7 | 9.8/16; 9.5/16; 5.5/10 | 4.0/7.6; 2.5/4.7; 1.2/3.1 |
| `restart` | twindisk | 467; 472; 493 | 0.7/0.9; 1.1/3.2; 0.8/3.0 | 472/493; 470/491; 491/512 | | 1.5/4.1; 2.9/4.6; 1.2/3.5 | 1.1/3.7; 1.6/7.8; 1.0/5.6 |
| | 0.4.0 | 312; 271 | 3.2/4.5; 1.8/3.7 | 304/325; 265/279 | | 3.3/5.7; 7.3/17 | 1.7/2.5; 4.3/7.9 |

| Event | Stall, ms | Normal | Event | Later |
|---|---|---|---|---|
| `role-change` | 46 | 2.0/3.7 | 20/43 | 2.3/4.4 |
| `fail-a` | 39 | 2.1/4.2 | 15/37 | 5.2/8.9 |
| `hang-a` | 1,230 | 1.7/3.0 | 1,200/1,250 | 1.8/2.7 |
| `slow-a` | 599 | 0.8/3.0 | 3,053/3,154 | 3.3/9.2 |
| `slow-b` | 408 | 1.4/7.0 | 3,523/3,657 | 4.2/6.4 |

With `peak` at 5,000/s, a loss of 0.1% gave 0.4/0.6, and one of 1% gave 7.3/16.

**Resyncs above 100 ms still occur,** here in the first two runs after the build, beside which 0.4.0 had 31 ms. So the pacer's fix has not removed them, or the host caused them. They were not traced.

**The restart is not faster.** After a crash the node read its whole log to find a gap, which the run directory makes needless. Bounding that search gave 413 ms against 494 in one alternated pair of runs, but this series shows no gain.
The node serves after 409 to 435 ms, and 0.4.0 after 226 and 248. Where the difference goes was not traced.
