# S134: with a full witness, `fleet remove` revoked a running pair

**Found by** a model that tested the operator's tools.

**How it showed.** Under etcd's `NOSPACE` alarm, the command revoked the pair's access, and then failed. After `reclaim-space` the pair could not fail over until `fleet register`.

**Cause.** A full witness stores no report, so every pair looked silent. An outage between the check's two reads had the same effect.

**Fix.** Silence counts only while the witness could store a report. `CheckSilence` reads and checks the alarm every second, and fails before any change. `--force` still revokes at once.

**Cost.** A failed read during the 12 s fails the command, which can be repeated.

**Test.** `TestFullWitnessProvesNoSilence` in `internal/witness/server`.
