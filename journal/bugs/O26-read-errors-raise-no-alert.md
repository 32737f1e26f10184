# O26: read errors and repeated damage raised no alert

**Found by** two models that tested the disks and the hosts.

**How it showed.** `disk_errors_total` stayed 0 after thousands of failed reads. New damage at or beside an old report did not fire `TwindiskNewDivergence`.

**Cause.** No read path counted errors. The alert watched the number of stored reports, which merge.

**Fix.** Failed reads of images are counted. The new counter `divergence_reports_total` counts each report that is more than a repeat, and the alert uses it beside the gauge.

**Cost.** Operators must load the new rules.

**Tests.** `TestEachBadSectorRaisesCounters` in `test/simulation`, and a case in `packaging/monitoring/alerts_test.yml`.

**Rejected.** Making the gauge `divergences` rise, which one of the finders' scripts expects: it is documented as the number of stored reports. That script passes once it gives the rules the new counter too.
Counting reads in the replica's `DiskErrors`: a scan takes a change of that for a failed write, so another volume's bad sector could have failed an adoption.
