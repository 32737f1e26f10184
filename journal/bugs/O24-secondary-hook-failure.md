# O24: the primary was healthy while the secondary could start no VM

**Found by** a model that tested the hosts. The maintenance runbook then stopped all VMs.

**Cause.** A node sent its list of VMs to its peer, but not the failures of its hooks, and a missing list meant "not checked yet".

**Fix.** It also sends the failures of the four hooks that run VMs, and the peer shows them as problems. A hook that hangs shows after `hook_timeout`.
**Cost:** a failed `on_demote` on the secondary fails `status --check` on the primary too, until the secondary restarts.

**Test.** `TestHookFailureOfTheSecondaryIsAProblemOnThePrimary`. There was no failed attempt.
