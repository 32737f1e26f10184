# S57: vhost socket not retried

**Found by** a model that followed reports from the field. **State:** open. No fix has been tried.

**How it shows.** A vhost-user socket that fails to open at a takeover is never opened again.

**Cause,** from reading the code. `node/frontend.go` calls `listenVhost` once for each promotion.

**Next step.** Retry it.

**Test.** The expected failure `S57-vhost-socket-not-created-again.py` in `test/knownbugs/scripts`.
