# S745: `node --check` passed a `log_directory` that stopped the start

**Found by** a model that wrote none of the code.

**How it showed.** The directory was missing or too small. The check passed, the restart failed, and the secondary took over.

**Cause.** The check did not look at the log, and a failed move ended the start.

**Fix.** The check fails on a dangling link, and on a directory that is missing, not writable or too small. A start whose copy fails logs an error, and uses the log where it is.

**Cost.** Only the log and `node --check` then show that the setting has no effect. `snapshot_directory` is still not checked.

**Tests.** `TestUnusableLogDirectoryFailsCheckButNoStart`, `TestLogCheckRefusesDirectoryWithoutRoom`.
