# K14: a stale VM behind a proxy, or another vhost-user client, writes again

**Suspected by** the model that designed [attachments](attachments.md). **State:** open.

**How it shows.** A VM loses its volume in a switchover, and another client writes to it. After a second switchover the stale VM reconnects, and overwrites that write. This breaks promise 6.

**Cause.** On NBD the node recognizes a VM by the connecting process, which is the proxy. On vhost-user, a client that reads the configuration and brings no in-flight region counts as a new VM.

**Tried.** A script runs QEMU behind a proxy, or a minimal vhost-user client. Each overwrote the block in 3 of 3 runs. In the control with QEMU connected directly, its write did not reach the image.
The proxy variant uses the plain export name. A failover in place of the switchovers was not tried.
