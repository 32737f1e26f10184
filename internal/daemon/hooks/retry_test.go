package hooks

import "testing"

func TestRetryOfPromotionGetsCurrentOffState(t *testing.T) {
	f := newFixture(t, `echo off $TWINDISK_POWERED_OFF_VMS volumes $TWINDISK_POWERED_OFF_VOLUMES required $TWINDISK_REQUIRED_VMS term $TWINDISK_TERM >>log; [ $(wc -l <log) = 2 ]`)
	f.GetRetryOffState = func() OffState {
		return OffState{Volumes: []string{"vm1"}, PoweredOffVMs: []string{"restarted", "web"}, RequiredVMs: []string{"crashed", "failed"}}
	}
	f.NotifyPromoted(3, OffState{Volumes: []string{"vm0"}, PoweredOffVMs: []string{"crashed"}, RequiredVMs: []string{"pending", "restarted"}})
	f.waitForLog("off crashed volumes vm0 required pending restarted term 3\n" +
		"off crashed restarted web volumes vm0 vm1 required failed pending term 3\n")
}
