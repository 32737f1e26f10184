package spec_test

import "testing"

func TestPromotion(t *testing.T) {
	t.Parallel()
	secondWriter := property{"second_writer_needs_partition", "PROPERTY=1"}
	promotion := model{
		directory:           "promotion",
		configurations:      []string{"PROMOTION_COUNT=2"},
		largeConfigurations: []string{"PROMOTION_COUNT=3"},
		switches: map[string]counterexample{
			"NO_WATCH_OF_LEASE":        {"", secondWriter},
			"NO_WATCH_AT_START":        {"", secondWriter},
			"NO_ORDER_AT_HELLO":        {"", property{"serving_node_prevails", "PROPERTY=2"}},
			"NO_WITHDRAWAL_AT_RENEWAL": {"", property{"writers_converge", "PROPERTY=3"}},
			"NO_CONTESTED_MARK":        {"", property{"promoted_writes_are_not_disposable", "PROPERTY=4"}},
			"NO_WAIT_FOR_OPERATOR":     {"", property{"unordered_promotions_wait", "PROPERTY=5"}},
			"NO_PROMOTION_OF_SERVER":   {"", property{"promoted_writes_are_not_disposable", "PROPERTY=4"}},
			"NO_PRECEDENCE":            {"", property{"promotion_outlasts_returning_peer", "PROPERTY=6"}},

			"NO_WAIT_FOR_REPLACED_LEASE":     {"", property{"replaced_lease_expires_first", "PROPERTY=7"}},
			"NO_PRECEDENCE_AFTER_REPETITION": {"", property{"repetition_keeps_precedence", "PROPERTY=8"}},
		},
	}
	promotion.check(t)
}
