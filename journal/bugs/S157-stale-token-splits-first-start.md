# S157: a first start of the witness could split its cluster ID

**Found by** a model that tested the fixes of the witness and the hooks. **State:** fixed. It came with the fix of [S135](S135-member-from-before-emptying.md), and was never released.

**How it showed.** Two empty members waited for the third, and one of them was emptied again. The other then exited at every start, until it was replaced.

**Cause.** It kept the answers from before its wait, and so chose a token that no longer existed.

**Fix.** A member uses only the answers of one pass in which all others have answered.

**Test.** `TestFirstStartIgnoresTokenOfMemberThatWasEmptiedSince`.
