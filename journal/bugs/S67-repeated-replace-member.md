# S67: repeated replace member

**Found by** a model that tested the operator's tools.

**How it shows.** Repeating `fleet replace-member` after the new member has joined removes that healthy member.

**Cause.** `witness/operator.go` removes the member at that address without asking whether it is alive.

**Fix.** The command first sends a linearizable read to every endpoint. If the member answers, it changes nothing and says so. A member that is paused, or that the operator cannot reach, still counts as dead.

**Test.** `TestRunningMemberIsNotReplaced`.
