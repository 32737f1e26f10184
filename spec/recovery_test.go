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
	const oneBlock = "WRITE_COUNT=2 ONE_BLOCK DAMAGE"
	recovery := model{
		directory:           "recovery",
		configurations:      []string{"WRITE_COUNT=3", "WRITE_COUNT=2 DAMAGE", oneBlock + " FAULT_COUNT=3"},
		largeConfigurations: []string{"WRITE_COUNT=3 DAMAGE GROUP_COMMIT", "WRITE_COUNT=3 DAMAGE FAULT_COUNT=3", "WRITE_COUNT=3 ONE_BLOCK DAMAGE FAULT_COUNT=4"},
		switches: map[string]counterexample{
			"NO_WAIT_FOR_RECEIVED":           {oneBlock, identicalCopies},
			"NO_INTENT":                      {oneBlock, identicalCopies},
			"NO_BARRIER":                     {"WRITE_COUNT=2", epochOrder},
			"NO_PAIR_BARRIER":                {"POWER_LOSS_ONLY", epochOrder},
			"NO_SECONDARY_SYNC":              {oneBlock, flushedWrites},
			"NO_LOG_SYNC":                    {oneBlock, validReads},
			"NO_FAILED_SYNC_MARK":            {oneBlock, goodCopy},
			"NO_SYNC_START_MARK":             {oneBlock, goodCopy},
			"NO_LOST_TAIL_MARK":              {oneBlock, validReads},
			"NO_AUTHORITIES":                 {oneBlock, validReads},
			"NO_COMPLETION_CHECK":            {oneBlock, goodCopy},
			"NO_CACHE_LOSS_FALLBACK":         {oneBlock, validReads},
			"NO_LATER_RECORD_WINS":           {oneBlock, validReads},
			"NO_KEPT_CACHE_PREFERENCE":       {oneBlock, validReads},
			"NO_FAILED_BLOCK_MEMORY":         {oneBlock, validReads},
			"NO_PEER_AFTER_REBOOT":           {oneBlock, validReads},
			"NO_SYNC_BEFORE_SWAP":            {oneBlock, goodCopy},
			"NO_CHECKPOINT_AFTER_SWAP":       {oneBlock, validReads},
			"NO_ADOPTION_AFTER_SWAP":         {oneBlock, validReads},
			"NO_RECORD_BEFORE_DATA":          {oneBlock, validReads},
			"NO_SYNC_BEFORE_ACKNOWLEDGEMENT": {oneBlock, flushedWrites},
			"STRICT_UNFLUSHED_DAMAGE":        {oneBlock, validReads},
			"STRICT_STANDALONE_DAMAGE":       {oneBlock, validReads},
			"STRICT_UNCONFIRMED_SYNC":        {oneBlock, validReads},
		},
	}
	recovery.check(t)
}
