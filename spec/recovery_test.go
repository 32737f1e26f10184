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
	)
	const damage = "WRITE_COUNT=1 DAMAGE"
	recovery := model{
		directory:      "recovery",
		configurations: []string{"WRITE_COUNT=2", damage, "FAULT_COUNT=1 DAMAGE", "THREE_WRITE_SCENARIO"},
		largeConfigurations: []string{
			"THREE_WRITE_SCENARIO DAMAGE EARLY_COMMITS", "DAMAGE", "DAMAGE START_DEGRADED", "FAULT_COUNT=3", damage + " FAULT_COUNT=3",
			"CHECKPOINTS EARLY_COMMITS", damage + " CHECKPOINTS EARLY_COMMITS", "BLOCK_COUNT=2 WRITE_COUNT=3 FAULT_COUNT=1 DAMAGE",
		},
		switches: map[string]counterexample{
			"NO_WAIT_FOR_RECEIVED":             {"", identicalCopies},
			"NO_INTENT":                        {"WRITE_COUNT=1", identicalCopies},
			"NO_BARRIER":                       {"BLOCK_COUNT=2 FAULT_COUNT=1", epochOrder},
			"NO_PAIR_BARRIER":                  {"THREE_WRITE_SCENARIO", epochOrder},
			"NO_SECONDARY_SYNC":                {"", flushedWrites},
			"NO_LOG_SYNC":                      {"", goodCopy},
			"NO_RECORD_BEFORE_DATA":            {"", goodCopy},
			"NO_SYNC_BEFORE_ACKNOWLEDGEMENT":   {"START_DEGRADED FAULT_COUNT=1", flushedWrites},
			"NO_CHECKSUM_AFTER_SYNC":           {damage, validReads},
			"NO_SYNC_BEFORE_SWAP":              {"WRITE_COUNT=1", validReads},
			"NO_PEER_AFTER_REBOOT":             {"", validReads},
			"NO_FAILED_SYNC_MARK":              {"", goodCopy},
			"NO_SYNC_START_MARK":               {"", goodCopy},
			"NO_CHECK_UNDER_LATER_WRITE":       {"", validReads},
			"NO_LOST_WRITES_MARK":              {"WRITE_COUNT=1", goodCopy},
			"NO_KEPT_CHECKSUM_WRITES":          {"", goodCopy},
			"NO_RETAINED_RECORDS":              {"", goodCopy},
			"NO_CHECKPOINT_BEFORE_FORGETTING":  {"", identicalCopies},
			"NO_TARGET_BEFORE_SOURCE":          {damage, goodCopy},
			"NO_AUTHORITIES":                   {"", goodCopy},
			"NO_SOLE_AUTHORITY_PREFERENCE":     {"WRITE_COUNT=1", validReads},
			"NO_LATER_RECORDS":                 {"", goodCopy},
			"NO_FORGOTTEN_POSITION":            {"", goodCopy},
			"NO_COMPLETION_CHECK":              {damage, goodCopy},
			"NO_LOST_WRITE_CHECK":              {"DAMAGE" + reversedSearch, validReads},
			"NO_LOSS_BY_BLOCK":                 {damage, validReads},
			"NO_OLDER_VERSION_FALLBACK":        {damage + reversedSearch, validReads},
			"NO_REQUIRED_VERSION_BEFORE_TEAR":  {reversedSearch, validReads},
			"NO_REJECTED_SET":                  {damage + " START_DEGRADED" + reversedSearch, validReads},
			"NO_SKIPPED_OUTCOME":               {damage, validReads},
			"NO_TEAR_BY_REPAIR":                {"WRITE_COUNT=1", goodCopy},
			"STRICT_UNFLUSHED_DAMAGE":          {damage, validReads},
			"NO_RESULT_BEFORE_ACKNOWLEDGEMENT": {damage, validReads},
			"STRICT_UNCONFIRMED_SYNC":          {damage + reversedSearch, validReads},
		},
	}
	recovery.check(t)
}
