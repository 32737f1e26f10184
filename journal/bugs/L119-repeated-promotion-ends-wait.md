# L119: repeating `promote --force` ended the wait for a replaced lease

**Found by** a model that tested the fix of L104. **State:** fixed. No tester has tried this fix yet.

**How it showed.** The promoted node had replaced its peer's lease, and held requests until that expired. The operator repeated the command, and both nodes acknowledged writes for about 1.3 s.

**Cause.** The command's watch looked only at the witness, which by then showed this node's own lease.

**Fix.** The watch does not end while a replaced lease may be valid. The command then finds that the node serves.

**Test.** `TestReplacedLeaseRulesOutNoServerUntilItExpires` in `internal/membership` fails without the fix. The finder's script passes.
