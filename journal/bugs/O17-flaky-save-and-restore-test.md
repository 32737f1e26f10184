# O17: a test of saving and restoring a guest once failed

**Suspected by** a model that ran the tests on a busy host. **State:** suspected.

**How it shows.** `TestGuestIsSavedAndRestoredDuringCheckedIO` failed in one of three runs.

**Cause.** Unknown. [S31](S31-vm-loses-disk.md), [S32](S32-save-drops-recovered-requests.md) and [S33](S33-save-cannot-be-restored.md) may have been the cause, and have been fixed since.

**Tried.** The test passed 10 of 10 runs on d4e9b46, on 12 CPUs that other tests were using too. It was not run on the code from before those fixes, so the cause is not shown to be gone.
