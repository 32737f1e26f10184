# Tests that the order of turns has changed

| Test | Change | Reason |
|---|---|---|
| `TestOnlyRecentEventsPassBatchedPost`, `TestSmallLoopPassesOnlyRecentBulkLoops` in `eventloop` | Replaced by `TestLoopsRunInTheOrderOfTheirDueTimes`, `TestWorkerPollsOnceBeforeABatch` and `TestOnlyARequestSourceLetsLaterEventsPass` | [One rule](turn-order.md) replaces both. The new tests keep their bounds: only recent requests pass a batch or a bulk loop, and a loop's own event ends its wait. A post now passes a batch |
| `TestLongQueueDelayAddsOneWorker` | It queues its loop with `scheduleLocked` | `push` no longer sets all of a loop's state. The limits are the same |
| The fake executors | `PostBatched` is `PostDeferrable` | A rename |

## The workers' policy

| Test in `eventloop` | Change | Reason |
|---|---|---|
| `TestBulkTurnsWakeWorkersUpToTheLimit` | One limit instead of two, and a third worker must not spin | Both roles have one limit, and that standby is gone |
| `TestLoopsRunInTheOrderOfTheirDueTimes` | In the case "bulk work", the new request arrives 1 ns later | A bulk loop now has a request's slack, so the two would tie |
| The others that used `scheduleLocked`, `take`, `dispatchLocked` or `recordDemand` | They call the new functions, with the same assertions | The input has moved to each loop's inbox |
