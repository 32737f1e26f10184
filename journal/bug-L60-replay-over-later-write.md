# L60: replay over later write

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** After a restore of a sole node's metadata, the replay or `volume complete` puts an older logged write over a later flushed one.

**Cause,** from reading the code. `pair/group_log.go` and `payload/replay.go` write payloads back before the witness has shown that the log is current.

**Next step.** After a reboot, write back nothing before `ConfirmLog`. A restore within one renewal of the lease may have no fix.

**Test.** The expected failure `L60-replay-over-later-write.py` in `test/knownbugs/scripts`.
