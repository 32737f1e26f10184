package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/auth"

	"twindisk/internal/platform/pki"
	"twindisk/internal/witness"
)

// accessLists holds the keys and the pairs that this member refuses. Any goroutine may use it.
type accessLists struct {
	revoked      *pki.RevocationList
	removalsPath string
	// removals is replaced, and never changed.
	removals  atomic.Pointer[witness.Removals]
	kv        clientv3.KV
	authStore auth.AuthStore

	// mutex is held during a sync.
	mutex sync.Mutex
	// stored is the content of the file at removalsPath.
	stored witness.Removals
	// problem is that of the latest sync.
	problem string
}

func loadAccessLists(files pki.Files) (*accessLists, error) {
	lists := &accessLists{removalsPath: witness.GetRemovalsPath(files)}
	var revokedErr, removalsErr error
	lists.revoked, revokedErr = pki.LoadRevocationList(files)
	lists.stored, removalsErr = witness.LoadRemovals(lists.removalsPath)
	lists.removals.Store(new(lists.stored))
	return lists, errors.Join(revokedErr, removalsErr)
}

// start precedes the first request, which it lets see every removal in the database.
func (a *accessLists) start(ctx context.Context, kv clientv3.KV, authStore auth.AuthStore) error {
	a.kv, a.authStore = kv, authStore
	ctx, cancel := context.WithTimeout(authStore.WithRoot(ctx), setupTimeout)
	defer cancel()
	earlier, err := witness.ListEarlierRemovals(ctx, kv)
	if err != nil {
		return err
	}
	_, err = a.sync(ctx, earlier)
	return err
}

// sync reads the list of revoked keys again, and gives the file, the database and the gate the removals of all three and of
// additions. It handles witness.SyncMemberMethod, and fails only if it cannot read the database.
func (a *accessLists) sync(ctx context.Context, additions witness.Removals) (witness.MemberReport, error) {
	revokedErr := a.revoked.Reload()
	if revokedErr != nil {
		revokedErr = fmt.Errorf("it may accept a revoked key, and cannot restart, until you copy %s to it again: %w", pki.RevocationFileName, revokedErr)
	}
	ctx, cancel := context.WithTimeout(a.authStore.WithRoot(ctx), setupTimeout)
	defer cancel()
	response, err := a.kv.Get(ctx, witness.RemovalPrefix, clientv3.WithPrefix())
	if err != nil {
		return witness.MemberReport{}, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	shared, merged := witness.DecodeRemovals(response.Kvs), maps.Clone(*a.removals.Load())
	merged.Merge(shared)
	merged.Merge(additions)
	a.removals.Store(&merged)
	report := witness.MemberReport{Removals: merged, RevokedKeyCount: a.revoked.CountKeys()}
	if err := errors.Join(revokedErr, a.storeRemovals(merged), a.shareRemovals(ctx, merged, shared)); err != nil {
		report.Problem = err.Error()
	}
	if report.Problem != "" && a.problem == "" {
		slog.Error("this member has a problem with its revoked keys or removed pairs", "error", report.Problem)
	}
	a.problem = report.Problem
	return report, nil
}

func (a *accessLists) storeRemovals(merged witness.Removals) error {
	if maps.Equal(merged, a.stored) {
		return nil
	}
	if err := merged.Store(a.removalsPath); err != nil {
		return fmt.Errorf("it cannot store the removed pairs, and would admit them once it is emptied: %w", err)
	}
	a.stored = merged
	return nil
}

// shareRemovals may overwrite a higher count, which the next sync of a member that has seen it writes again.
func (a *accessLists) shareRemovals(ctx context.Context, merged, shared witness.Removals) error {
	for pair, count := range merged {
		if count > shared[pair] {
			if _, err := a.kv.Put(ctx, witness.RemovalPrefix+pair, strconv.FormatUint(uint64(count), 10)); err != nil {
				return fmt.Errorf("it cannot give the other members the removal of pair %s: %w", pair, err)
			}
		}
	}
	return nil
}
