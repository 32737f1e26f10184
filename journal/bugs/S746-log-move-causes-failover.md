# S746: Moving the log caused a failover

**Found by** a model that wrote none of the code.

**How it showed.** Copying 512 MiB to a new `log_directory` took longer than `takeover_timeout`, and the secondary took over.

**Cause.** The copy preceded the listener, and the notices of progress.

**Fix.** `Pair.Start` runs it before it opens the log. Each 4 MiB that is written and synced counts as progress.

**Cost.** Guests' requests still wait for the whole copy, and `status` does not answer meanwhile. Copying only the unretired part would save nothing, since the rest of the new file must be written too.

**Tests.** `TestPreparationCopiesNoLog`, and `TestLogMovesToLogDirectoryAndIsNeverTakenForLost` for the copy. Only the finder's script has a slow disk and a peer.
