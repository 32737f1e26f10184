# S67: repeated replace member

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** Repeating `fleet replace-member` after the new member has joined removes that healthy member.

**Cause,** from reading the code. `witness/operator.go` removes the member at that address without asking whether it is alive.

**Next step.** Leave a live member alone.

**Test.** The expected failure `S67-repeated-replace-member-stops-member.py` in `test/knownbugs/scripts`.
