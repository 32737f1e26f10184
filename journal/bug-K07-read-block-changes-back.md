# K07: a block that a guest has read may change back

**Suspected by** the models that wrote the specification. **State:** suspected.

**How it shows.** In the [recovery model](../spec/README.md), a read settles which version an unacknowledged write has left. Later damage, or another interrupted write, can bring back the other one. It has not been seen on the real programs.

**Cause.** In the model, both versions of an unacknowledged write stay good after a read.

**Tried.** Both daemons were killed during a write that had reached one image. Node a then served alone, a guest read the block, and b returned with the other version. Five variants ran once each.
After a flipped bit on a (with either version), or a return of a's copy to the old version, the read failed. After a crash during a further write (with either version), the version that had been read was served.
A read while both nodes are listed was not tried.
