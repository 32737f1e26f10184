# K25: faults that the random tests do not inject or catch

**Suspected by** the models that [reviewed the checkers](checker-review.md) and tested the programs from outside. **State:** suspected.

**How it shows.** The campaign injects no read errors, forced promotions, killed clients or cancelled commands, where many bugs were found by other means. Three faults that were planted in the payload log failed no seed.
With unbounded wipes of the witness, the membership model has a counterexample. [Its author](incarnations.md) attributes it to an unpublished checkpoint, which the model's exception does not recognize.

**Cause.** The generators lack those faults. Unit tests and directed tests guard what is known.

**Tried.** A search of the campaign's fault files found no promotion, read error or cancellation. The model was not run again.

**Partial fix.** Each of the three planted faults now fails a scripted run of the simulator, and `test/faultpoint` requires that: `TestReplayAfterCrashKeepsUnexplainedContent`,
`TestWriteBackOutlastsFailedSyncOfAnotherWrite`, and a block history of a rejection. The random generators and the campaign are unchanged.
