# S500: a fenced VM was not restarted after a forced promotion

**Symptom.** With hooks that follow the role, `promote --force` on a former primary left its VMs running without their disks, and `status` had no problem for them. `TestForcedPromotionRestartsTheVMsThatItFences` failed in 2 of 4 runs on a busy host.

**Cause.** The node runs `on_demote` first if no VM belongs to the new term. A VM joined that term by reconnecting, which is admitted before the primary has checked its token. So a VM that reconnected within a few milliseconds prevented the hook.

**Fix.** A process gets its term when it first opens a volume, and enters the next one only if VMs outlive role changes. That also keeps a node from killing VMs that have outlived a role change, when its hooks stop being per-VM; that case comes from the code, and was not run.

**Tests.** `TestOnlyAKeptVMEntersTheNextTerm` has the order of events. The test above passed 12 of 12 runs.
