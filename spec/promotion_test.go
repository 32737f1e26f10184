package spec_test

import "testing"

func TestPromotion(t *testing.T) {
	t.Parallel()
	secondWriter := property{"second_writer_needs_partition", "PROPERTY=1"}
	chosenNodeYields := property{"chosen_node_never_yields", "PROPERTY=2"}
	missedLease := property{"interrupted_promotion_misses_no_lease", "PROPERTY=9"}
	promotion := model{
		directory:           "promotion",
		configurations:      []string{"PROMOTION_COUNT=2", "CLOCK_JUMP PROPERTY=10"},
		largeConfigurations: []string{"PROMOTION_COUNT=3"},
		switches: map[string]counterexample{
			"NO_WATCH_OF_LEASE":             {"", secondWriter},
			"NO_WATCH_AT_START":             {"", secondWriter},
			"NO_ORDER_AT_HELLO":             {"", chosenNodeYields},
			"NO_ORDER_OF_PROMOTIONS":        {"", property{"earlier_promotion_never_prevails", "PROPERTY=8"}},
			"NO_STOP_AT_RENEWAL":            {"", property{"writers_converge", "PROPERTY=3"}},
			"NO_CONTESTED_MARK":             {"", property{"sole_writes_are_not_disposable", "PROPERTY=4"}},
			"NO_CHECK_OF_DOWNTIME":          {"", property{"mistaken_promotion_never_prevails", "PROPERTY=5"}},
			"NO_LAPSE":                      {"", property{"overridden_promotion_never_resumes", "PROPERTY=6"}},
			"NO_WITNESS_AFTER_INTERRUPTION": {"", missedLease},
			"NO_CHECK_OF_RIVAL_LEASE":       {"", missedLease},
			"NO_CHECK_OF_SERVICE":           {"CLOCK_JUMP", property{"clock_resumes_no_promotion", "PROPERTY=10"}},
			"NO_WAIT_FOR_REPLACED_LEASE":    {"", property{"replaced_lease_expires_first", "PROPERTY=7"}},
		},
	}
	promotion.check(t)
}
