# S991: saving a resync's progress cleared the marks of a repeated adoption

**Found by** a model that read a9d18a25, and reproduced in a test of two linked volumes. **State:** fixed. No loss was shown on a pair.

**How it showed.** `MarkAllUnsynced` ran while `SaveProgress` awaited the peer. The blocks that an earlier attempt had compared then left the dirty set.
By reading, that loses nothing: they stay unsynced on that link, and an adoption whose link ends fails, and marks every block again.

**Cause.** `saveCompared` chose its blocks before the wait.

**Fix.** It checks them again after the wait.

**Test.** `TestSaveProgressKeepsBlocksThatWereMarkedMeanwhile`.
