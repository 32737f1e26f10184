# O94: a role hook outlived a crashed daemon, and undid the next daemon's hooks

**Found by** a model that checked histories against every promise. **State:** fixed. 0.3.0 has it too.

**How it showed.** After a crash, the old `on_promote` went on beside the next daemon's `on_demote`, and left VMs on the secondary. An old `on_demote` stopped the VMs of a takeover. Nothing enforced `hook_timeout`.
A clean stop also killed an unplanned `on_demote`, which is promised one whole attempt.

**Cause.** Only the daemon's memory knew of the running hook, and systemd leaves it running for the VMs' sake.

**Fix.** Each role hook's process is recorded in the run directory. The next daemon gives it `hook_timeout` to finish before it runs a role hook, and a demotion kills an `on_promote`. Killing that at once [left VMs off](S145-restart-during-promotion-leaves-vms-off.md). A clean stop waits for an unplanned `on_demote`.
An inherited lock, as for `suspend`, was rejected: the VMs would inherit it too.

**Cost.** A hung `on_demote` delays a stop of the daemon by up to `hook_timeout`.

**In the package,** the hook service runs every hook, so its timeout outlasts the daemon: `TestServiceKillsACancelledOrSlowHook`. Without the service, only a role hook has a timeout after a crash.

**Tests.** `TestNext*` and `TestCloseLetsDemotionFinishItsAttempt` in `internal/hooks`.
