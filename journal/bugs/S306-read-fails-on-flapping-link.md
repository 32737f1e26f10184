# S306: an outdated primary fails a read while its link keeps breaking

**Found by** seed 377 of `TestRandomFaults` on 2f6ff81b. **State:** open, not diagnosed, and with no expected failure.

The link broke five times in 100 ms, and the primary's disk was full. A read of missed blocks then failed although the peer had an intact copy. No wrong data was returned.

On that commit, reads did not copy missed blocks to the primary's image. Without that change the seed passes, but the fault probably remains. Not counting a lost link against `maxFetchRetryCount` did not fix it.

```sh
go test ./test/simulation -run 'TestRandomFaults$' -args -first-seed 377 -seeds 1 -trace-block vm01:2
```
