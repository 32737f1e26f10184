# L154: a flush succeeded once the holder of an unreadable write had returned and become the primary

**Found by** a model that tested the fix of L111.

**How it showed.** A failed sync lost an acknowledged write on b, and a could not read the block. Then a stopped, returned and took over by a switchover. Its flushes succeeded, although b had never been excluded and still lacked the write.

**Cause.** The primary checked only the blocks for which either node had a record. After the readmission neither had one, and only b's stored flag and its dirty set remained.

**Fix.** If the peer has that flag, a flush also checks the peer's differences.

**Cost.** Another unreadable block among those differences then fails the flushes too, until it has a verdict.

**Failed attempt.** A test in which a power loss, and not a failed sync, lost the write passed without the fix.

**Test.** `TestFlushFailsOnReadmittedHolderOfUnreadableWrite`. The finder's script exits with 1 without the fix, and with 0 with it.
