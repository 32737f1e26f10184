# L261: a save is not refused after its vhost-user connection has ended without a clean stop

**Suspected from** QEMU's source. **State:** open, and not reproduced.

**Cause.** If the back end is gone when QEMU before 10.1 stops a queue, it takes the used index as the queue's position. After completions out of order, the restored VM repeats a finished request and misses another.
`fd-store` keeps the connection during a restart, and the loss of `fd-store` also ends the D-Bus connection, which fails the save. That leaves a vhost-user connection that ends by itself, as after 10 s without a daemon.

**Possible fix.** `PrepareTransfer` could refuse a VM whose disk is recorded as running.
