# K25: faults that the random tests do not inject or catch

**Suspected by** the models that [reviewed the checkers](../design/checker-review.md) and tested the programs from outside. **State:** suspected.

**How it shows.** The campaign injects no read errors, forced promotions, killed clients or cancelled commands, where many bugs were found by other means. Three faults that were planted in the payload log failed no seed.
With unbounded wipes of the witness, the membership model has a counterexample. [Its author](../design/incarnations.md) attributes it to an unpublished checkpoint, which the model's exception does not recognize.

**Cause.** The generators lack those faults. Unit tests and directed tests guard what is known.

**Tried.** A search of the campaign's fault files found no promotion, read error or cancellation. The model was not run again.

**Partial fix.** Each of the three planted faults now fails a scripted run of the simulator, and `test/faultpoint` requires that: `TestReplayAfterCrashKeepsUnexplainedContent`,
`TestWriteBackOutlastsFailedSyncOfAnotherWrite`, and a block history of a rejection. The simulator's random generators are unchanged.

**Second partial fix.** The campaign has six further kinds of fault. Each passed at least 50 runs on overloaded CPUs.

| Kind | What it catches |
|---|---|
| `kill-clients` | [L31](L31-closed-connection-writes.md) on 009fd02, as `lost-durable-write`, in four of four runs |
| `cancel-switchover`, `cancel-volume-commands` | [L37](L37-cancelled-commands.md) on 009fd02, in four of four runs each |
| `cancel-verify` | Nothing on 009fd02. Like the other two, it met [a wrong error of an early cancellation](O107-early-cancellation-looks-like-exit.md) |
| `failing-reads-primary`, `failing-reads-secondary` | A temporary change that makes recovery ignore read errors, as `false-divergence`, in four of four runs. They miss the fault points `read-error-is-a-verdict` and `donor-fails-with-unreadable-tail`. The checker permits any request to fail |

The runs on 009fd02 needed a campaign that reads `can_fail_over`, because that release's status has no `would_take_over`.
Two campaigns of ten minutes with power loss ran 884 faults. One failed, by [a stall of Go's runtime](S149-runtime-stalls-for-a-minute.md).

**What remains.** The campaign injects no forced promotion, and no read error in metadata or beside a crash. The model's counterexample stands.
