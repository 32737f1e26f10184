# O131: `fleet status` omitted warnings, cut texts, and said "this node"

**State:** fixed.

**Cause.** A node's summary at the witness held only the first 200 bytes of its first problem, to keep it small. The report joined both nodes' texts without their names.

**Fix.** A summary holds all problems and all warnings, up to 4 KiB of each, since every read of the pair's record includes it. The report puts the node's name before each text.
As for `status --check`, a warning does not change the exit code.

**Tests.** `TestSummaryHasWholeTextsUpToItsLimit` and `TestReportHasEachNodesProblemsAndWarnings`.
