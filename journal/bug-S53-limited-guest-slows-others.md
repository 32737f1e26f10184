# S53: limited guest slows others

**Found by** a model that tested the clients. **State:** open. No fix has been tried.

**How it shows.** A guest that is limited to 10 IOPS can send any number of empty requests, which slow the other guests, and looks idle.

**Cause,** from reading the code. A turn is charged by segments, which omits empty descriptors, and requests that need no device never reach the limit.

**Next step.** Charge every descriptor and every request.

**Test.** The expected failure `S53-limited-guest-slows-others.py` in `test/knownbugs/scripts`.
