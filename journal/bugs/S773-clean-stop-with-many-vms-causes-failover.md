# S773: a clean stop with 1,024 attached volumes causes a failover

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open. No fix was tried.

**How it shows.** 1,024 volumes have vhost-user clients, and the primary gets SIGTERM. On a busy host the stop took 4.7 to over 30 s in 3 of 4 runs, and the secondary took over. It did not show on an idle host.

**Cause.** Each closed connection rewrites the history of all disks, which is quadratic. `Stop` waits for that after it has disconnected, and sends no notice of progress.

**Proposed fix.** Store the history once for each batch, and count each closed server as progress.
