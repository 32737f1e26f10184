# `volume delete` deleted the offline volume of a running VM

**Found by** a model that tested the operator's commands.

**How it showed.** After a restart in which the image could not be opened, `volume list` said that it was not attached, and `delete` removed both images.

**Cause.** Only an exported volume had its attachment record read.

**Fix.** For a volume without a server, `delete` and `status` read the record without changing it.

**Cost and limits.** The record of an earlier term counts too, so a fenced VM must be stopped first.

**Test.** `TestOfflineVolumeOfRunningVMIsNotDeleted`.
