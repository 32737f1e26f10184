# L218: a list of revoked keys with a byte order mark revoked nothing

**Found by** a model that checked the remaining promises.

**How it showed.** With a byte order mark, or cut short, `revoked-keys` did not revoke its first key, and `status` had no problem. Only the log and `node --check` said so.

**Cause.** The mark counted as part of the hash, and a running node only logged an invalid list. PEM files and the definitions of `qemu-vms` did not accept the mark either.

**Fix.** All of them ignore the mark. An unreadable list or an invalid line is a problem in the node's `status`, and `init rekey` refuses to distribute such a list.

**What remains.** A running witness member only logs an invalid list, and does not start with one. A list that is cut at the end of a line looks like an earlier list.

**Tests.** `TestFilesMayHaveByteOrderMarkAndCRLF`, `TestRevokeKeyRefusesInvalidList`, `TestTruncatedRevocationListIsAProblem` and `TestQEMUDefinitionMayHaveByteOrderMark`.

**Closed in 0.5.0.** The list's first line counts its keys, and `fleet status` names a member whose list is invalid, or shorter than another member's.
A count in the last line was rejected: a list that has lost it looks like one of an earlier release.
Tests: `TestEveryTruncationThatLosesAKeyIsAnError` and `TestMemberReportsListsThatItCannotUse`.
