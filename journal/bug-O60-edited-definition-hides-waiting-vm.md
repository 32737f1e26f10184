# O60: edited definition hides waiting vm

**Found by** a model that tested the fixes of forced promotions and hooks. **State:** open. No fix has been tried.

**How it shows.** A VM that waits for a missing socket counts as running once that disk is removed from its definition.

**Cause,** from reading the code. Since the fix of O52, the hooks require a started vhost-user disk only if the definition has one.

**Next step.** Decide by the process's command line alone.

**Test.** The expected failure `O60-edited-definition-hides-waiting-vm.py` in `test/knownbugs/scripts`.
