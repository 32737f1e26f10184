# S40: member restart beside dead member

**Found by** a model that tested membership. **State:** open. No fix has been tried.

**How it shows.** With one witness member unresponsive, a restart of a second takes 12 to 17 s, which leads to S39.

**Cause,** from reading the code. `witness/server/incarnation.go` waits for an inheritance that needs two other members, and shares one timeout between its read and its calls to the dead member.

**Next step.** Answer within the lease.

**Test.** The expected failure `S40-member-restart-beside-dead-member.py` in `test/knownbugs/scripts`.
