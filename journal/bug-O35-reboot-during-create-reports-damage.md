# O35: reboot during create reports damage

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** A power loss during `volume create` on a used device is reported as damage.

**Cause,** from reading the code. Not diagnosed. The finder suspects `isExplainedByWrite` in `recovery/overwrite.go`, for an uncertain write over an unknown checksum.

**Next step.** Diagnose it.

**Test.** The expected failure `O35-reboot-during-create-reports-damage.py` in `test/knownbugs/scripts`.
