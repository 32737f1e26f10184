# K07: a block that a guest has read may change back

**Suspected by** the models that wrote the specification, and **shown by** a model that checked clients' histories. **State:** open. No fix has been tried.

**How it shows.** In the [recovery model](../spec/README.md), a read settles which version an unacknowledged write has left. Later damage, or another interrupted write, can bring back the other one.
On the real programs, a write tears on the primary's failing disk during a resync, and succeeds on the peer. A read of the volume or of a snapshot returns the new version. After the peer's death, both return the torn mixture.

**Cause.** In the model, both versions of an unacknowledged write stay good after a read. In the code, `isFinal` in `replication/reconcile.go` returns an unlisted peer's bytes although the local repair has failed, so no listed node holds them.

**Test.** The expected failure `K07-read-and-snapshot-change-back.py` in `test/knownbugs/scripts`.

**Tried without showing it.** Both daemons were killed during a write that had reached one image. Node a then served alone, a guest read the block, and b returned with the other version. Five variants ran once each.
After a flipped bit on a (with either version), or a return of a's copy to the old version, the read failed. After a crash during a further write (with either version), the version that had been read was served.
A read while both nodes are listed was not tried.
