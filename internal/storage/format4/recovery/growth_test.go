package recovery

import "testing"

func TestDecideOnGrownRange(t *testing.T) { checkDecisions(t, "testdata/growth.txt") }
