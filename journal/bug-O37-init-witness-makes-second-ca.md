# O37: init witness makes second ca

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** `init witness` silently makes a second CA if `ca/` was moved away.

**Cause,** from reading the code. `pki/authority.go` creates a CA whenever it finds none.

**Next step.** Refuse if the directory holds certificates.

**Test.** The expected failure `O37-init-witness-makes-second-ca.py` in `test/knownbugs/scripts`.
