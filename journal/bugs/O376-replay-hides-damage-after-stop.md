# O376: a replay repairs damage without a report

**Found by** the damage matrix on 1656ab63, in 3 of the 1,164 cells that ran. **State:** fixed for an idle pair. Those cells have not been run again.

**How it showed.** Both nodes stopped cleanly just after a write, and the secondary's image was then truncated. That write's blocks were repaired, but no report named them. The data was right.

**Cause.** The secondary stopped before the record was closed, so its next start replayed the payload over the damage.

**Fix.** A stopping secondary waits up to 100 ms for the release of its payloads.

**What remains.** Under guest load a stop still leaves the payloads of the last 10 ms in the log, as a crash does.

```sh
go test ./test/recovery -run 'TestMatrix/secondary-and-peer,stop,named.img,truncated,damaged-data=true' -full -count 3
```
