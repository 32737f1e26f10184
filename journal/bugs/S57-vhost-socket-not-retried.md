# S57: vhost socket not retried

**Found by** a model that followed reports from the field. **State:** fixed.

**How it showed.** A vhost-user socket that failed to open at a takeover was never opened again.

**Cause.** `node/frontend.go` called `listenVhost` once for each promotion. The attachment record was also mapped only once, so the same shortage of descriptors refused every QEMU on NBD until a restart.

**Fix.** The node retries the sockets each second, and the record at each connection.

**Tests.** `TestVhostSocketIsCreatedOnceThatIsPossible`, `TestRecordIsLoadedOnceItCanBeMapped`.
