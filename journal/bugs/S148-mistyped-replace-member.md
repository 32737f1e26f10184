# S148: a mistyped `fleet replace-member` added a member that no command removed

**Found by** a model that checked the remaining promises.

**How it showed.** The command failed between the removal and the addition. Its repeat named the wrong port and succeeded. The right address was then refused, and the witness stayed at two of three votes.

**Cause.** With two members listed, the command accepted any address: the operator's configuration has no peer addresses.

**Fix.** A member refuses to add one whose address is not in its `witness.toml`. The command first removes each member that has never started and is refused in that way, which repairs a witness that an earlier release has left so.
Both need upgraded members.

**Test.** `TestMemberWithMistypedAddressIsRefusedOrRemoved`.

**Rejected.** Replacing any unstarted member: a mistyped repeat would then remove the right one, perhaps while it joins.
