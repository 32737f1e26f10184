# O725: an idle tool on one node makes a volume read-only for the other's

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open.

**How it shows.** An NBD client that has only read stays connected during a `switchover`. Every tool on the new primary then gets a read-only export, with no reason given.

**Cause.** The tools' token belongs to one node, and is taken at the connection, not at the first write.

**Proposed fix.** Let a tool take the token at its first write, or let the tools of both nodes share it.

**Expected failure:** `O725-tools-of-two-nodes-exclude-each-other.py` in test/knownbugs.
