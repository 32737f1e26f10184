# S45: refuse mode blocks reads

**Found by** a model that tested membership. **State:** open. No fix has been tried.

**How it shows.** In that mode, a read between two held writes waits for them.

**Cause,** from reading the code. The scan of the interrupted blocks locks the gaps between them too, and later reads queue behind its request for the lock.

**Next step.** Do not scan blocks whose writes are held.

**Test.** The expected failure `S45-refuse-mode-blocks-unrelated-reads.py` in `test/knownbugs/scripts`.
