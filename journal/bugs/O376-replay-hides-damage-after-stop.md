# O376: a replay repairs damage without a report

**Found by** the damage matrix on 1656ab63, in 3 of the 1,164 cells that ran. **State:** fixed.

**How it showed.** Both nodes stopped cleanly just after a write, and the secondary's image was then truncated. That write's blocks were repaired, but no report named them. The data was right.

**Cause.** The secondary stopped before the record was closed, so its next start replayed the payload over the damage.

**First fix.** A stopping secondary waits up to 100 ms for the release of its payloads. Under guest load a stop still left those of the last 10 ms in the log.

**Fix.** A node stores a clean stop only if its image has every payload. A start at that position compares each payload with the image, and reports and keeps what differs.
That needs no new field. `TestReplayAfterCleanStopReportsDamage`, `TestCleanStopBeforeReplayCausesNoReport`.

**Rejected.** Releasing the payloads at the stop would leave flushed writes under open records. Not writing them back would let a resync compare the payload instead of the damaged block.

**After a crash** the write-back may have been interrupted, and so explains any content. The replay is then a write that replaces the damage first, which promise 7 excepts.

```sh
go test ./test/recovery -run 'TestMatrix/secondary-and-peer,stop,named.img,truncated,damaged-data=true' -full -count 3
```
