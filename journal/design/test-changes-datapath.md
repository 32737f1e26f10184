# Tests that the order of turns has changed

| Test | Change | Reason |
|---|---|---|
| `TestOnlyRecentEventsPassBatchedPost`, `TestSmallLoopPassesOnlyRecentBulkLoops` in `eventloop` | Replaced by `TestLoopsRunInTheOrderOfTheirDueTimes`, `TestWorkerPollsOnceBeforeABatch` and `TestOnlyARequestSourceLetsLaterEventsPass` | [One rule](turn-order.md) replaces both. The new tests keep their bounds: only recent requests pass a batch or a bulk loop, and a loop's own event ends its wait. A post now passes a batch |
| `TestLongQueueDelayAddsOneWorker` | It queues its loop with `scheduleLocked` | `push` no longer sets all of a loop's state. The limits are the same |
| The fake executors | `PostBatched` is `PostDeferrable` | A rename |
