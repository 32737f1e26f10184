# O112: a newly installed program could not repair through the running daemon

**Found by** a model that tested the operator's tools. **State:** fixed. It was never released.

**How it showed.** Between the installation of the package and the restart, the daemon of 0.3.0 rejected `repair`, `volume import` and `vms start` with an unknown JSON field or a 404. A pair with an `undecided` range could then neither be repaired nor pass the upgrade's `status --check`.

**Cause.** Each repair sent a new option, even when it was not set. The daemon rejects unknown options on purpose. The other two commands need the new daemon, but their error did not say so.

**Fix.** The option is sent only if it is set, and the error of a rejected call advises the restart. `volume import` and `vms start` still need that restart.

**Tests.** `TestRepairOmitsTheOptionThatAnEarlierNodeRejects` and `TestRejectedCallAdvisesARestart`, which both failed before. The finder's script exits with 0.
