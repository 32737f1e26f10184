# A congestion window for deep queues

## Problem

Beside one deep queue, quiet guests had two to seven times their p99 ([bursts](bursts.md)). A volume may have 2 MiB or 512 requests in flight, and they fill whichever shared queue is the slowest:
the worker, the link or a disk. Priorities in the daemon do not reach the disk's queue. A fixed window of 8 requests had halved the tails, but one busy volume fell behind with it.

## Design

Package `congestion` keeps the excess in the guest's own queue.

| Question | Answer | Rejected |
|---|---|---|
| Which volume? | One that is 1 MiB ahead of all other volumes' shallow requests: a token bucket that their work fills. So an open-loop guest below half of the node's load cannot fall behind, on any disk | A threshold on depth alone, by reasoning: on a slow disk an ordinary guest reaches it, and its backlog then keeps it there |
| When? | While shallow requests are at least 1/256 of the node's deep ones | The same ratio for each volume by itself. In the model of `device_test.go`, some of 40 saturating volumes stayed limited, with 23% of an equal share |
| How large? | As TCP Vegas: it grows while the volume's latency is within 1.25 times that at the minimum, which every 16th sample measures again | A constant: with 2 ms between the nodes, the model's volume got 10,000 of 142,000 writes/s |

The first version started a sample only when the window admitted a request. While the token bucket admitted more than that, the window never grew. Latency from Little's law was suspected first, wrongly.

## Measurements

8-vCPU AMD EPYC VMs with both nodes and the guests, idle polling (`haltpoll`), and the scheduler of 349548a. Latencies are p99s in µs, one figure for each alternated run.
For the hostile guests, each is the median of 12 phases of 200 ms.

| Load | Measure | Without the window | With it |
|---|---|---|---|
| `peak-4k`, tmpfs | All writes | 1,014; 829; 1,333 | 2,195; 910; 1,663 |
| `peak`, tmpfs | All writes | 3,099; 1,485; 2,049 | 3,715; 2,327; 1,691 |
| `burst`, tmpfs | Quiet guests | 1,870; 1,851; 1,162 | 995; 958; 809 |
| | Write plus flush | 4,428; 4,727; 2,863 | 2,456; 2,427; 2,611 |
| | The burst's own writes, ms | 47; 43; 34 | 107; 91; 100 |
| 10,000 outstanding, tmpfs | Quiet guests | 3,326; 4,981 | 3,572; 2,130 |
| | Its writes/s | 60,000; 44,000 | 22,000; 23,000 |
| Large writes, tmpfs | Quiet guests | 5,505; 6,390 | 5,669; 2,261 |
| | Its MiB/s | 690; 537 | 447; 414 |

With the earlier scheduler, the last two loads had 5,767 and 6,128 against 2,621 and 2,097, and 4,948 and 3,981 against 2,343 and 3,277.
On private disks the p99 without any hostile guest varied from 0.5 to 11 ms, and no gain could be shown.

## Decision

The window stays. It about halves the quiet guests' tail and a bursting guest's commit latency, and **it about halves the deep queue's throughput** while others are active. So a burst lasts twice as long, which
works against T4's p99 over all writes of `burst`. Write-back is asynchronous in the guest, and commits and neighbors are not.
