# Large block sets: bounded messages and bounded turns

## The problem

After 8 million scattered changes a pair never rejoined (S19). All volumes' dirty sets were one JSON message of 41 MB, and the secondary sent no
heartbeat while it decoded that. The obvious guess was that JSON and base64 were the cost. A benchmark of the sets alone showed a larger one.

## The library's slow cases

`go test ./internal/rangeset -bench LargeSet`, one volume of 100 GiB, one core of a busy AMD EPYC VM. Roaring is v2.30.0.

| Set | Operation | Roaring | Now |
|---|---|---|---|
| 200,000 runs of 4 blocks | Decode | 385 ms | 6.4 ms |
| | Count | 192 µs | 3 ns |
| | Overlaps, as in each guest read | 2.2 µs and one allocation | 0.17 µs |
| | Add and remove a run | 4.1 µs and 5.9 KB | 0.64 µs |
| 700,000 runs of 4 blocks | Decode | 3,775 ms | 2.3 ms |
| | Add and remove a run | 10.2 µs and 22 KB | 0.39 µs |
| 200,000 single blocks | Decode | 0.33 ms | 8.3 ms |
| Every second block | Decode; encode | 1.7; 6.2 ms | 2.1; 0.9 ms |

`Validate` compares every pair of a container's runs, so 40 volumes of the second kind would have taken 150 s, on any thread. `AddRange` and `RemoveRange`
copy a whole container of runs, and an in-place union of two adds their blocks one by one.

| Option | Result |
|---|---|
| Wrap the library: an own validation, other calls for queries, `Add` block by block | Not built. It leaves the copy in each change, and needs a parser of the format anyway |
| An own set with two kinds of container (runs, bitmap), which keeps the stored format | Kept, 600 lines. A test checks each operation and both directions of the encoding against the library |

Decoding single blocks got slower, which no loop notices any more.

## Messages

| Option | Result |
|---|---|
| One call per volume | Not built: one volume of 15 TiB has 480 MB |
| JSON in parts, decoded on another goroutine | Not built: about six copies of 128 MB |
| Binary attachments beside the JSON, in confirmed parts of 64 KiB, for any call or notification | Kept |

The other messages needed it too. A `verify run` on the secondary can return 65,536 reports, the reports that a new connection shares can be twice as many, a catalog with long
paths has 8 MB, and a list of 4,096 VMs passes 1 MiB. At most four parts are unconfirmed, so a heartbeat waits behind 256 KiB.

## Turns

A summary holds clones that share their containers (11 µs per volume), and another goroutine encodes and decodes them. The count of unsynced blocks, twice a second, must not
even clone: each later write would copy 8 KiB. It adds the dirty set's stored count to what the small sets have outside it. A scan marked each dirty block of a hole with a frame
of its own, up to 4 million in one turn. It now marks the hole.

## The result

- `repro/S19`, on two CPUs: the resync starts 1.1 s after the secondary, on the first connection.
- `taskset -c 0,1 go test ./test/recovery -full -run EverySecondBlock`: 40 x 100 GiB with default timeouts, both nodes, the witness and 1,000 writes/s on two cores. In sync after 14 s and one
  connection, with a longest stall of 104 ms (one run). The test adds every second block to the dirty set in the stopped primary's state files. The images are sparse, so the resync reads only what the guests wrote.

## A trim before a crash (S03)

A guest can zero 100 GiB in 0.3 s. Those records had no checkpoint yet, so both nodes read 100 GiB after a crash.

| Option | Result |
|---|---|
| Take a range for a hole if the node's log has a synced zeroing of it | Not built: a further rule in recovery, and none for a power loss |
| Start no large zeroing until the previous one has a checkpoint | Not built: the volume's later writes would wait behind it |
| After each 256 MiB of zeroings, delay one reply until a checkpoint covers it | Kept: the resync covers 0.2 MB and takes 10 ms |

A crash in the middle of a trim still compares the requests in flight, and a node that was away during one still reads that range if it is on a block device.
The script's stall of 1.5 to 2 s was its own: it waits with `kill -0` until the killed daemon's zombie is reaped. Without that wait the stall is 257 ms.
