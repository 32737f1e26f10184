# A repeated removal deleted the file that was to be adopted

**Found by** a model that tested the operator's commands.

**How it showed.** One unlink failed in `volume delete`. The operator moved a restored image into place, and `adopt` removed it and succeeded with zeros.

**Cause.** The comparison of identities never matched on a real disk, since the stored one also names the device. The fallback removed any file of that name while metadata was left.

**Fix.** A removal needs the recorded identity. After a failed attempt it also needs the change token of that attempt, since `cp` keeps the inode. An adoption cancels the removal of its file, and cannot finish if the measured file is gone. A retry on a timer was rejected: it would race with the operator.

**Cost and limits.** A file whose ctime has changed since the failure, also by `chattr`, stays, and the log names it. A file that is overwritten in place after a crash in the deletion, or after its first lookup has failed, is still removed unless it is adopted first.

**Test.** `TestRepeatedRemovalKeepsOperatorsFile`.
