package spec_test

import "testing"

func TestRecovery(t *testing.T) {
	t.Parallel()
	var (
		validReads      = property{"reads_are_valid", "PROPERTY=1"}
		goodCopy        = property{"good_copy_is_served", "PROPERTY=2"}
		epochOrder      = property{"epochs_are_ordered", "PROPERTY=3"}
		flushedWrites   = property{"flushed_writes_are_durable", "PROPERTY=4"}
		identicalCopies = property{"copies_are_identical", "PROPERTY=5"}
		keptEvidence    = property{"evidence_is_kept", "PROPERTY=6"}
	)
	const (
		damage, restore = "WRITE_COUNT=1 DAMAGE", "WRITE_COUNT=1 RESTORE"
		outage          = "WRITE_COUNT=1 OUTAGE"
		doubleDamage    = outage + " DOUBLE_DAMAGE"
		earlier         = " EARLIER_FORMAT"
	)
	recovery := model{
		directory: "recovery",
		configurations: []string{
			"WRITE_COUNT=2", damage, "FAULT_COUNT=1 DAMAGE", "THREE_WRITE_SCENARIO", restore,
			"OUTAGE", outage + " DAMAGE", doubleDamage, outage + " RESTORE", outage + " READ_ERRORS",
			"WRITE_COUNT=2" + earlier, "OUTAGE" + earlier, doubleDamage + earlier, outage + " READ_ERRORS" + earlier,
			"THREE_WRITE_SCENARIO" + earlier, outage + " DAMAGE" + earlier, outage + " RESTORE" + earlier,
		},
		largeConfigurations: []string{
			"THREE_WRITE_SCENARIO DAMAGE EARLY_COMMITS", "DAMAGE", damage + " START_DEGRADED", "FAULT_COUNT=3", "RESTORE",
			"CHECKPOINTS EARLY_COMMITS", damage + " CHECKPOINTS EARLY_COMMITS", "BLOCK_COUNT=2 WRITE_COUNT=3 FAULT_COUNT=1 DAMAGE",
			"OUTAGE DAMAGE", "OUTAGE DOUBLE_DAMAGE", "OUTAGE RESTORE", "OUTAGE FAULT_COUNT=4", outage + " DAMAGE FAULT_COUNT=4",
			damage + " READ_ERRORS", outage + " DAMAGE READ_ERRORS",
			"OUTAGE DAMAGE" + earlier, "OUTAGE DOUBLE_DAMAGE" + earlier, "OUTAGE RESTORE" + earlier,
		},
		switches: map[string]counterexample{
			"NO_WAIT_FOR_RECEIVED":            {"", identicalCopies},
			"NO_INTENT":                       {"WRITE_COUNT=1" + earlier, identicalCopies},
			"NO_BARRIER":                      {"BLOCK_COUNT=2 FAULT_COUNT=1", epochOrder},
			"NO_PAIR_BARRIER":                 {"THREE_WRITE_SCENARIO", epochOrder},
			"NO_SECONDARY_SYNC":               {"", flushedWrites},
			"NO_LOG_SYNC":                     {"", goodCopy},
			"NO_RECORD_BEFORE_DATA":           {"", goodCopy},
			"NO_DURABLE_RECORD":               {outage, goodCopy},
			"NO_COMMITTED_FLUSH_RESULT":       {doubleDamage, validReads},
			"NO_SYNC_BEFORE_ACKNOWLEDGEMENT":  {"START_DEGRADED FAULT_COUNT=1", flushedWrites},
			"NO_SYNC_BEFORE_SWAP":             {"WRITE_COUNT=1", validReads},
			"NO_PEER_AFTER_REBOOT":            {"", goodCopy},
			"NO_FAILED_SYNC_MARK":             {"", goodCopy},
			"NO_SYNC_START_MARK":              {"", goodCopy},
			"NO_CHECK_UNDER_LATER_WRITE":      {"", validReads},
			"NO_KEPT_CHECKSUM_WRITES":         {earlier, goodCopy},
			"NO_RETAINED_RECORDS":             {"", validReads},
			"NO_CHECKPOINT_BEFORE_FORGETTING": {"", identicalCopies},
			"NO_TARGET_BEFORE_SOURCE":         {damage, goodCopy},
			"NO_AUTHORITIES":                  {"", validReads},
			"NO_SOLE_AUTHORITY_PREFERENCE":    {"WRITE_COUNT=1", validReads},
			"NO_LATER_RECORDS":                {"", goodCopy},
			"NO_FORGOTTEN_POSITION":           {doubleDamage + earlier, validReads},
			"NO_COMPLETION_CHECK":             {damage, goodCopy},
			"NO_OLDER_VERSION_FALLBACK":       {damage + reversedSearch + earlier, validReads},
			"NO_REQUIRED_VERSION_BEFORE_TEAR": {reversedSearch, validReads},
			"NO_REJECTED_SET":                 {doubleDamage, validReads},
			"NO_POSSIBLY_ACKNOWLEDGED_WRITE":  {damage + " START_DEGRADED", validReads},
			"NO_OWN_VERSION_CHECK":            {"OUTAGE RESTORE" + earlier, validReads},
			"NO_WAIT_FOR_UNREADABLE_COPY":     {outage + " READ_ERRORS", keptEvidence},
			"NO_WAIT_FOR_UNREADABLE_WRITE":    {outage + " READ_ERRORS", keptEvidence},
			"NO_MARKS_ON_BOTH":                {outage + earlier, goodCopy},
			"NO_DECISION_BEFORE_READ":         {outage + earlier, goodCopy},
			"NO_WAIT_FOR_MARKED_PEER":         {outage + earlier, goodCopy},
			"NO_SECOND_COPY_FOR_MARKS":        {doubleDamage, validReads},
			"NO_MARK_ON_EVERY_LISTED_NODE":    {doubleDamage + earlier, validReads},
			"NO_UNMARKING_BY_WRITE":           {"OUTAGE DOUBLE_DAMAGE" + earlier, validReads},
			"NO_COMPLETE_LOG_WHEN_ALONE":      {damage + " START_DEGRADED" + earlier, validReads},
			"NO_UNCHECKED_IMAGE":              {restore, identicalCopies},
			"STRICT_TORN_WRITE":               {doubleDamage, validReads},
			"STRICT_UNLISTED_WRITE":           {doubleDamage + earlier, validReads},
			"STRICT_LOSS_DURING_COMPARISON":   {outage + earlier, goodCopy},
			"STRICT_RESTORE_WITHOUT_TRACE":    {restore, validReads},
			"STRICT_UNCONFIRMED_SYNC":         {damage + reversedSearch, validReads},
		},
		largeSwitches: map[string]counterexample{"NO_LOST_WRITE_CHECK": {"RESTORE", validReads}},
	}
	recovery.check(t)
}

func TestPayloadLog(t *testing.T) {
	t.Parallel()
	validReads, completeImage := property{"reads_are_valid", "PROPERTY=1"}, property{"readmitted_image_is_complete", "PROPERTY=2"}
	payload := model{
		directory:           "payload",
		configurations:      []string{"WRITE_COUNT=3"},
		largeConfigurations: []string{"WRITE_COUNT=5 FAULT_COUNT=4"},
		switches: map[string]counterexample{
			"NO_REPLAY":                         {"", validReads},
			"NO_REPLAY_OF_LARGE_WRITE":          {"", validReads},
			"NO_SUPERSEDING_RECORD":             {"", validReads},
			"NO_PENDING_PAYLOAD_IN_READS":       {"", validReads},
			"NO_PAYLOAD_IN_READS_UNTIL_SYNC":    {"", validReads},
			"NO_SYNC_BEFORE_FREEING":            {"", validReads},
			"NO_REWRITE_AFTER_FAILED_SYNC":      {"", validReads},
			"NO_CARRYING_OF_NEWEST_ONLY":        {"", validReads},
			"NO_SYNC_BEFORE_LARGE_WRITE":        {"", validReads},
			"NO_SYNC_BEFORE_READMISSION":        {"", completeImage},
			"NO_STORED_HEAD_BEFORE_READMISSION": {"", validReads},
		},
	}
	payload.check(t)
}
