# L50: snapshot recreated during copy

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** A snapshot is created again under its name while a tool with `reconnect-delay` copies it through a forwarded socket. The backup mixes both.

**Cause,** from reading the code. `attachment/snapshot_readers.go` recognizes a reconnecting tool by its process, which a forwarder hides.

**Next step.** Put the snapshot's ID in its URI, and require it once a name was reused.

**Test.** The expected failure `L50-snapshot-recreated-during-copy.py` in `test/knownbugs/scripts`.
