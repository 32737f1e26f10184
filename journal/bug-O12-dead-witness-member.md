# O12: nothing shows a dead witness member

**Suspected by** a model that tested the fleet's operation. **State:** open.

**How it shows.** With one of three members dead, `fleet status` lists every pair as healthy and exits with 0. No alert names a member either. Maintenance on a second member then takes the witness down.

**Cause.** `fleet status` lists only the pairs, and the alerts use only the nodes' metrics.

**Tried.** A script kills one of three members, and runs `fleet status` 10 s later. It exited with 0 and named no member in 3 of 3 runs. The alerts were read, and not run.
