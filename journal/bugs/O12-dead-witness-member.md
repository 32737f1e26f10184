# O12: nothing shows a dead witness member

**Suspected by** a model that tested the fleet's operation.

**How it shows.** With one of three members dead, `fleet status` lists every pair as healthy and exits with 0. No alert names a member either. Maintenance on a second member then takes the witness down.

**Cause.** `fleet status` lists only the pairs, and the alerts use only the nodes' metrics.

**Tried.** A script kills one of three members, and runs `fleet status` 10 s later. It exited with 0 and named no member in 3 of 3 runs. The alerts were read, and not run.

**Fix.** `fleet status` sends a linearizable read to each endpoint, names those that fail, and exits with 1. That takes up to 3 s more beside a silent member. The alert `WitnessMemberDown` uses the metrics of the members, which Prometheus must scrape as the job `twindisk-witness`. Probes by the nodes were rejected: 800 nodes would each keep a connection to every member.

**Test.** `TestCheckNamesOnlyTheStoppedMember`, and a case of `TestAlertRules`.
