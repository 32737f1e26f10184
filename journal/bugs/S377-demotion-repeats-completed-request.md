# S377: a demotion repeats a request that has completed

**Found by** the campaign, in 1 of 170 faults. It was never released. **State:** fixed.

**How it shows.** A primary that stops with requests in flight hangs until its stop times out. Any demotion could have wedged a volume in the same way, or executed a completed write again. No wrong data was seen.

**Cause.** `Router.leaveDevice` repeats each started operation, and an operation stayed `started` from its `OnDone` until the front end's `Release`. The count of started operations then became negative, so the drain never ended.
The tests' clients released each request inside `OnDone`, which the front ends do not.

**Fix.** The stage `completed`. `TestDemotionDoesNotRepeatACompletedRequest` fails without it.
