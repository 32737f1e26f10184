package server_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/witness"
)

func TestRunningMemberIsNotReplaced(t *testing.T) {
	w := startWitness(t, 3)
	operator := w.dialOperator()
	w.retryUntilSuccess(func() error { return operator.CheckMembers(t.Context()) })
	for _, member := range w.members {
		w.retryUntilSuccess(func() error { // An election fails the request.
			err := operator.ReplaceMember(t.Context(), member.GetOwnMember().PeerAddress)
			require.Error(t, err, "a running member was replaced")
			if errors.Is(err, witness.ErrMemberRunning) {
				return nil
			}
			return err
		})
	}
	w.retryUntilSuccess(func() error { return operator.CheckMembers(t.Context()) })
}

func TestCheckNamesOnlyTheStoppedMember(t *testing.T) {
	w := startWitness(t, 3)
	operator := w.dialOperator()
	w.retryUntilSuccess(func() error { return operator.CheckMembers(t.Context()) })
	w.stops[1]()
	require.Eventually(t, func() bool {
		problem := fmt.Sprint(operator.CheckMembers(t.Context()))
		return strings.Count(problem, "witness 127.") == 1 && strings.Contains(problem, w.members[1].GetOwnMember().ClientAddress)
	}, testTimeout, witness.CallTimeout/10)
}
