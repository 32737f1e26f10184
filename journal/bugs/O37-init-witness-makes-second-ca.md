# O37: init witness makes second ca

**Found by** a model that tested the operator's tools.

**How it shows.** `init witness` silently makes a second CA if `ca/` was moved away.

**Cause.** `pki/authority.go` creates a CA whenever it finds none.

**Fix.** `init witness` and `init etcd` refuse a fleet directory that has a copy of `ca.crt` anywhere but none in `ca/`.

**Test.** `TestInitRefusesToReplaceMissingAuthority`.
