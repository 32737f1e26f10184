package witness

import (
	"context"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"twindisk/internal/control/membership"
)

// This file lets an operator state that a restarted witness has lost nothing.

// Confirmation is the result of Operator.ConfirmRecords.
type Confirmation struct {
	// ConfirmedPairs names the pairs whose records were from before a restart, and now count as confirmed.
	ConfirmedPairs []string `json:"confirmed_pairs"`
	// LostPairs names the pairs whose records are missing, or were written back after the witness was emptied.
	LostPairs []string `json:"lost_pairs"`
}

// formatConfirmation returns the value of confirmationKey that confirms record. It has no effect in a later incarnation.
func formatConfirmation(incarnation string, record membership.Record) string {
	return fmt.Sprintf("1 %s %d %s", incarnation, record.Term, record.Incarnation)
}

// ConfirmRecords confirms each record that was written in an earlier incarnation of this database. That is safe only if
// no member has been restored from a backup. It changes no record, and is safe to repeat.
func (o *Operator) ConfirmRecords(ctx context.Context) (Confirmation, error) {
	result := Confirmation{ConfirmedPairs: []string{}, LostPairs: []string{}}
	// A member checks the incarnation ID only in the response to a transaction.
	reads := []clientv3.Op{clientv3.OpGet(IncarnationKey), clientv3.OpGet(EndedIncarnationPrefix, clientv3.WithPrefix())}
	response, err := o.pool.read(ctx, clientv3.OpTxn(nil, reads, nil))
	if err != nil {
		return result, err
	}
	current := response.Txn().Responses[0].GetResponseRange().GetKvs()
	if len(current) == 0 {
		return result, errNoIncarnation
	}
	incarnation, hasEnded := string(current[0].Value), map[string]bool{}
	for _, entry := range response.Txn().Responses[1].GetResponseRange().GetKvs() {
		hasEnded[strings.TrimPrefix(string(entry.Key), EndedIncarnationPrefix)] = true
	}
	entries, err := o.ListPairs(ctx)
	if err != nil {
		return result, err
	}
	for _, entry := range entries {
		switch {
		case entry.Record.Incarnation == incarnation:
		case !hasEnded[entry.Record.Incarnation]:
			result.LostPairs = append(result.LostPairs, entry.Pair)
		default:
			if err := o.confirmRecord(ctx, incarnation, entry); err != nil {
				return result, fmt.Errorf("confirm pair %q (repeat this command for the remaining pairs): %w", entry.Pair, err)
			}
			result.ConfirmedPairs = append(result.ConfirmedPairs, entry.Pair)
		}
	}
	return result, nil
}

func (o *Operator) confirmRecord(ctx context.Context, incarnation string, entry PairEntry) error {
	isCurrent := clientv3.Compare(clientv3.Value(IncarnationKey), "=", incarnation)
	put := clientv3.OpPut(formatPairPrefix(entry.Pair)+confirmationKey, formatConfirmation(incarnation, entry.Record))
	response, err := o.pool.getPreferred().execute(ctx, clientv3.OpTxn([]clientv3.Cmp{isCurrent}, []clientv3.Op{put}, nil))
	if err == nil && !response.Txn().Succeeded {
		return errors.New("the witness has restarted again")
	}
	return err
}
