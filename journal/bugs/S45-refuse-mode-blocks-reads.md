# S45: refuse mode blocks reads

**Found by** a model that tested membership. **State:** fixed.

**How it showed.** With `degraded_writes = "refuse"`, a read between two held writes waited for them, and then failed.

**Cause.** The scan of the interrupted blocks locks the gaps between them too, and later reads queued behind its request for the lock.

**Fix.** While writes make no progress, every scan withdraws a request that is not granted, and asks again once its blocks are free. That also covers a verify that was waiting when the peer was lost.

**Test.** `TestReadBetweenInterruptedWritesIsServed`.

**Left.** A read still waits for an interrupted write of its own blocks, and so does a read that overlaps the waiting one.
