package spec_test

import "testing"

func TestMembership(t *testing.T) {
	t.Parallel()
	var (
		oneWriter          = property{"has_one_writer", "PROPERTY=1"}
		acknowledgedWrites = property{"acknowledged_writes_survive", "PROPERTY=2"}
		progress           = property{"recovers_without_operator", "PROPERTY=3"}
		consentToDiscard   = property{"discard_needs_rejoin", "PROPERTY=5"}
		consistentNodes    = property{"listed_nodes_are_consistent", "PROPERTY=4"}
	)
	const (
		nodeFaults   = "CRASH REBOOT CACHES SWITCHOVER"
		witnessLoss  = "WITNESS_RESTORE WITNESS_WIPE"
		soleClone    = "CLONE STAY_DEGRADED"
		wipedClone   = "CLONE ONE_WITNESS_WIPE"
		soleRestore  = "SOLE_RESTORE DISK_RESTORE STAY_DEGRADED WITNESS_WIPE WITNESS_RESTART"
		confirmation = "WITNESS_RESTART CONFIRM_WITNESS"
	)
	membership := model{
		directory: "membership",
		configurations: []string{
			nodeFaults + " WITNESS_RESTART WITNESS_WIPE PROGRESS", witnessLoss + " SWITCHOVER PROGRESS", "DISK_RESTORE", "CLONE",
			"CRASH REBOOT RESYNC_STEPS PROGRESS", "EXPOSED_RESTORE ONE_WITNESS_WIPE", wipedClone, "WITHDRAWAL CRASH SWITCHOVER WITNESS_RESTART PROGRESS", "WITHDRAWAL REBOOT CACHES",
			soleRestore, confirmation + " HOST_CHANGE REBOOT CACHES PROGRESS",
			"FORCE CRASH REBOOT", "FORCE WITNESS_WIPE",
		},
		largeConfigurations: []string{
			"FORCE WITNESS_RESTORE", "FORCE WITNESS_WIPE CRASH REBOOT CACHES", "FORCE WITNESS_WIPE RESYNC_STEPS",
			nodeFaults + " WITNESS_RESTART PROGRESS " + witnessLoss,
			nodeFaults + " WITNESS_RESTART DISK_RESTORE",
			"CLONE CRASH CLEAN_STOP WITNESS_RESTART",
			"CLONE REBOOT",
			"WITHDRAWAL REBOOT CACHES SWITCHOVER " + witnessLoss,
			soleClone + " WITNESS_WIPE",
			"EXPOSED_RESTORE " + witnessLoss,
			"DISK_RESTORE REBOOT CACHES RESYNC_STEPS",
			"CLONE SWITCHOVER",
			wipedClone + " CRASH",
			wipedClone + " SWITCHOVER PROPERTY=1",
			"CLONE ONE_WITNESS_RESTORE PROPERTY=1",
			wipedClone + " IN_SYNC_WRITES",
			confirmation + " CRASH CLEAN_STOP " + soleClone,
			confirmation + " DISK_RESTORE",
			confirmation + " HOST_CHANGE WITHDRAWAL REBOOT CACHES SWITCHOVER " + witnessLoss,
			confirmation + " EXPOSED_RESTORE ONE_WITNESS_WIPE",
			confirmation + " HOST_CHANGE WITNESS_WIPE PROGRESS " + nodeFaults,
			"HOST_CHANGE CLONE",
		},
		switches: map[string]counterexample{
			"NO_READ_LEASE_WAIT":                   {"", oneWriter},
			"NO_SENT_CHECK":                        {"WITHDRAWAL REBOOT CACHES", acknowledgedWrites},
			"NO_PENDING_REJOIN":                    {"", acknowledgedWrites},
			"NO_SYNC_BEFORE_EXCLUSION":             {"REBOOT CACHES", acknowledgedWrites},
			"NO_UP_TO_DATE":                        {"REBOOT CACHES", acknowledgedWrites},
			"NO_PEER_AFTER_REBOOT":                 {"REBOOT CACHES", acknowledgedWrites},
			"NO_INCARNATION":                       {witnessLoss, acknowledgedWrites},
			"NO_HELD_LEASE":                        {witnessLoss, acknowledgedWrites},
			"NO_HELD_LEASE_CLEARING":               {witnessLoss, acknowledgedWrites},
			"NO_PENDING_CHECK_FOR_CONFIRMATION":    {witnessLoss, acknowledgedWrites},
			"NO_CONFIRMED_LEASE":                   {witnessLoss, acknowledgedWrites},
			"NO_NEW_TERM_FOR_EXPIRED_SWAP":         {witnessLoss + " REBOOT CACHES", acknowledgedWrites},
			"NO_OUTRANKING_SWAP":                   {witnessLoss + " REBOOT CACHES", acknowledgedWrites},
			"NO_TERM_EXCHANGE":                     {witnessLoss + " PROGRESS", progress},
			"NO_PROPOSED_TERM":                     {witnessLoss + " SWITCHOVER PROGRESS", progress},
			"NO_PEER_PROPOSED_TERM":                {witnessLoss + " SWITCHOVER PROGRESS", progress},
			"NO_READ_LEASE_WAIT_AS_PRIMARY":        {witnessLoss + " SWITCHOVER PROGRESS", progress},
			"NO_WITNESS_CHECKPOINT":                {"DISK_RESTORE", acknowledgedWrites},
			"NO_CHECKPOINT_AT_EXCLUSION":           {"DISK_RESTORE", acknowledgedWrites},
			"NO_VOLATILE_BOUNDS":                   {"DISK_RESTORE", acknowledgedWrites},
			"NO_NEW_INSTANCE_AFTER_ROLLBACK":       {"DISK_RESTORE REBOOT CACHES", acknowledgedWrites},
			"NO_SWAP_AFTER_REBOOT":                 {"CLONE", acknowledgedWrites},
			"NO_LEASE_WAIT_FOR_CLONE":              {"CLONE", oneWriter},
			"NO_REJOIN_PEER_CHECK":                 {"CLONE", acknowledgedWrites},
			"NO_INSTANCE_HISTORY":                  {"CLONE", acknowledgedWrites},
			"NO_STANDALONE_LEASE":                  {soleClone, acknowledgedWrites},
			"NO_ACQUISITION_WAIT":                  {soleClone, oneWriter},
			"NO_OWN_RENEWAL":                       {soleClone + " CLEAN_STOP", oneWriter},
			"NO_LEASE_WHILE_MIRRORING":             {soleClone, oneWriter},
			"NO_WAIT_IN_NEW_INCARNATION":           {soleClone + " ONE_WITNESS_WIPE", oneWriter},
			"NO_WITNESS_AFTER_LOST_STATE":          {"EXPOSED_RESTORE ONE_WITNESS_WIPE", acknowledgedWrites},
			"NO_WITNESS_DURING_REJOIN":             {"EXPOSED_RESTORE ONE_WITNESS_WIPE", acknowledgedWrites},
			"NO_CONFIRMED_RECORD_AFTER_LOST_STATE": {"EXPOSED_RESTORE ONE_WITNESS_WIPE", acknowledgedWrites},
			"NO_READMITTED_AUTHORITY":              {"RESYNC_STEPS", consistentNodes},
			"STRICT_UNPUBLISHED_CHECKPOINT":        {"DISK_RESTORE STAY_DEGRADED", acknowledgedWrites},
			"NO_UNEXPIRED_LEASE":                   {wipedClone, oneWriter},
			"NO_TRUE_CONFIRMATION":                 {confirmation + " WITNESS_RESTORE", acknowledgedWrites},
			"NO_WAIT_FOR_LOST_RECORD":              {soleRestore, acknowledgedWrites},
			"NO_WRITE_BACK_MARK":                   {soleRestore, acknowledgedWrites},
			"NO_REQUIRED_TERM":                     {wipedClone, oneWriter},
			"NO_TERM_STEP":                         {wipedClone + " IN_SYNC_WRITES", acknowledgedWrites},
			"NO_LEASE_WAIT_FOR_PROMOTION":          {"FORCE", oneWriter},
			"NO_PROMOTION_WAIT_IN_NEW_INCARNATION": {"FORCE WITNESS_WIPE", oneWriter},
			"NO_UNFINISHED_PROMOTION":              {"FORCE", acknowledgedWrites},
			"NO_FORCED_TERM_STEP":                  {"FORCE WITNESS_WIPE", acknowledgedWrites},
			"NO_RIVAL_CHECK":                       {"FORCE WITNESS_WIPE", acknowledgedWrites},
			"NO_DIVERGENCE":                        {"FORCE", consentToDiscard},
			"STRICT_COPY_AND_WITNESS_LOSS":         {"DISK_RESTORE WITNESS_WIPE", acknowledgedWrites},
		},
		largeSwitches: map[string]counterexample{"NO_CONFIRMED_TERM": {"EXPOSED_RESTORE " + witnessLoss, acknowledgedWrites}},
	}
	membership.check(t)
}
