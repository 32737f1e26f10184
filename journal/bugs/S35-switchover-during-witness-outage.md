# A witness outage during a switchover stopped the pair

**Found by** two models, which tested membership and checked clients' histories.

**How it showed.** The witness went away during `on_demote`. The command failed, no node served until the witness returned, and the switchover then happened.

**Cause.** After the hook, only the last successful read was checked. The handover was stored as pending, which forbids serving and connecting, and nothing withdrew it although it was never sent.

**Fix.** The check after the hook is the same as before it. An exclusion or handover that was never sent is withdrawn after two failed calls, and a handover also when its command times out.
The client reports a swap whose preceding read has failed as not sent.

**Cost.** None measured. A swap that was sent and not answered still blocks the pair until the witness returns: it may have taken effect, and then the peer may serve.

**Tests.** `TestWitnessOutageDuringSwitchoverKeepsRoles` in the simulator, `TestUnsentSwapIsWithdrawnInOutage`, and `WITHDRAWAL` in the membership model.

**Found later.** On the secondary, the command said that a withdrawn handover might still take effect. A new in-sync session now shows that the roles stay (`TestSecondaryReportsWithdrawnSwitchover`).
