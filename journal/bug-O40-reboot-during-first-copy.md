# O40: reboot during first copy

**Found by** a model that tested the fixes of adoption. **State:** open. No fix has been tried.

**How it shows.** A power loss of the secondary while it receives an adopted volume is reported as damage of its disk.

**Cause,** from reading the code. By reading: the secondary's earlier content matches no version, and after the reboot `isExplainedByWrite` in `recovery/overwrite.go` no longer explains it by the unfinished copy.

**Next step.** Diagnose it together with O35.

**Test.** The expected failure `O40-reboot-during-first-copy-reported-as-damage.py` in `test/knownbugs/scripts`.
