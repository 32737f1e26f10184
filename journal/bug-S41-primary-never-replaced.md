# S41: primary never replaced

**Found by** a model that tested membership. **State:** open. No fix has been tried.

**How it shows.** A primary that cannot dial its peer, or that crashes just after each link-up, is never replaced, and nothing serves.

**Cause,** from reading the code. `StartMirroring` in `membership/session.go` resets the takeover's deadlines at each attempt, before any link carries data.

**Next step.** Reset them only after a time of service.

**Test.** The expected failure `S41-crash-loop-prevents-takeover.py`, `S41-primary-without-outbound-connections.py` in `test/knownbugs/scripts`.
