# S54: a dead witness host made the other members hold hundreds of sockets for each pair

**Found by** a model that tested membership. **State:** fixed.

**How it showed.** With packets to one member dropped, the other two held about 330 sockets for each pair.

**Cause.** Each gated response calls the other members. Go goes on with a dial after its request has ended, and the transport had no timeout, so each dial lasted for the kernel's 127 s.

**Fix.** A dial ends after 3 s, and a member has at most 512 connections and dials to each other member.

**Test.** `TestDialsToADeadMemberAreBounded` in `internal/witness/server` fails without the fix. The finder's script passes.
