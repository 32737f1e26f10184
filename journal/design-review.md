# Design review

A reader who wrote none of the code followed a write from `replication/device.go` to both disks, read most of
`internal/pair` and the servers of both front ends, and searched the whole tree for duplicates, dead code and names. The
other packages were searched, and not read. No check, bound or expectation changed.

## What held

- The write path reads in the order of the package comment in `replication/volume.go`.
- Imports point one way: `node`, `pair`, `scan`, `replication`, and then `ordering`, `store`, `metadata` and `wire`. The front ends
  reach a volume only through `block.Device`.
- `deadcode -test ./...` lists only `test/campaign/powerloss`, which a build overlay calls.
- No tuning switch is left in the node's environment variables.

## Changed

| Finding | Change |
|---|---|
| `replication/{primary,secondary,apply,lifecycle}.go` each had a second job | New files `scan_request.go`, `syncer.go` and `persist.go` |
| So had `pair/{verify,establish,operate,checkpoint}.go` | New files `compare.go`, `procedure.go`, `status.go` and `housekeeping.go` |
| `ordering` and the guest client each had a FIFO queue | `internal/fifo` |
| A local sync was spelled out three times, and the abort before a resync twice | `Volume.syncImage`, `Pair.abortAndBeginResync` |
| vhost-user limited its warnings with a mutex and a timestamp | `rate.Sometimes`, as in NBD and the transport |
| Two test fixtures each had a log buffer | `internal/logtest` |
| Metaphors and vague names, such as `oweRotations`, `giveUp` and `number` | `scheduleRotations`, `markBothLost`, `assignSequence` |
| Tests cited numbered properties and scenarios that the repository does not list | Named in words |
| `go.mod` marked every module indirect, and had an unused one | Tidied |

## Left, and why

| Finding | Reason |
|---|---|
| `store` and `replication` each have a syncer | The first serializes `fdatasync` on any file, since Linux reports an error once. The second skips needless syncs and decides what a failure means for the volume; the simulator runs it without the first |
| NBD and vhost-user have separate servers | They share `socket` and `block`. One has many clients, and the other one front end with a tenure |
| The guest client repeats the protocols' constants | It tests the servers, and a shared wrong constant would pass |
| `socket.queue` and `store.requestList` are queues too | One holds bytes in pooled segments, and the other is an intrusive list |
| `test/pairtest` and `test/campaign` each start a pair | The campaign puts proxies between its processes. `test/e2e` had a third harness, and now uses `test/pairtest` |
| `metadata` and `wire` import `admin` for its types | It has no cycle, but a change to `admin.VolumeSpec` changes the stored catalog. `test/format` guards that |
| `Volume` and `Pair` each have many fields | Each belongs to one event loop. Dividing them is a redesign |
| The superblock's key `owes_term` keeps its name | The on-disk format is frozen |
