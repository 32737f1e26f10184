package server

import (
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"twindisk/internal/witness"
)

// checkRecords reads every stored revision of every record. At its start, etcd files a revision whose key is damaged
// under that key, and would answer with the pair's previous record, which no node can tell from the current one.
func checkRecords(database backend.Backend) error {
	transaction := database.ConcurrentReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	err := transaction.UnsafeForEach(schema.Key, func(_, content []byte) error {
		var entry mvccpb.KeyValue
		if err := proto.Unmarshal(content, &entry); err != nil {
			return err
		}
		return witness.CheckRecord(string(entry.Key), entry.Value)
	})
	if err != nil {
		return fmt.Errorf("the database is damaged, so replace this member, or empty the data_directory of a single one: %w", err)
	}
	return nil
}
