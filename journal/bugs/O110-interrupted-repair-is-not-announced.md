# O110: a node whose repair is interrupted never announces the report

**Found by** a model that reran the history checkers and tested the catalog's fixes. **State:** fixed.

**How it shows.** The primary is killed between the provisional report of a damaged block and the end of its repair. It keeps the report, but never logs it or passes it to `on_divergence`. The peer does both. A checker saw the same without a crash, for `unverified` blocks after a failed sync.

**Cause.** The reporter's `unannounced` was only in memory, and only a final report of exactly that range announced it.

**Fix.** The files of the reports hold that list, with no further write in an ordinary repair. A report that overlaps a provisional one ends its wait. Otherwise the provisional report is announced at the next start, or after 10 to 20 s.

**Cost.** A repair that takes longer than that is announced twice: as not repaired, and then with its result.

**What remains.** As for any report, a crash between storing it and saving the hook's queue loses its announcement.

**Test.** `TestProvisionalReportIsAnnouncedOnce`.
