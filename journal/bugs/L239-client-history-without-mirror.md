# L239: the client history has no mirror

**Found by** a model that tested the fixes for saved and proxied VMs. **State:** fixed.

**How it showed.** On a sole node, one flipped bit in `metadata/clients/ID` and a reboot let a stale save in, which overwrote a flushed block.

**Cause.** The peer had the only other copy.

**Fix.** Each file has a mirror. A start merges the readable ones, as it would the peer's, and rewrites the one that differs. Mirrors are written last, so a backlog stores one copy of every volume first.

**Cost.** A second file of 12 KiB. The first write after a stop waits for four syncs, still for at most 1 s.

**Tests.** `TestEitherFileRestoresTheOther`.
