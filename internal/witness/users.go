package witness

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"twindisk/internal/platform/pki"
)

// RegisterPair creates the etcd user of pair, confined to the pair's prefix. It is
// safe to repeat. Its last step grants the role, so a user with the role is complete.
func RegisterPair(ctx context.Context, kv clientv3.KV, auth clientv3.Auth, pair string) error {
	if err := pki.ValidatePairName(pair); err != nil {
		return err
	}
	name, prefix := pki.FormatPairCommonName(pair), formatPairPrefix(pair)
	_, err := kv.Put(ctx, prefix+registeredKey, "")
	if err == nil {
		err = AddUserAndRole(ctx, auth, name)
	}
	if err == nil {
		_, err = auth.RoleGrantPermission(ctx, name, prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermReadWrite))
	}
	if err == nil {
		err = GrantIncarnationRead(ctx, auth, name)
	}
	if err == nil {
		_, err = auth.UserGrantRole(ctx, name, name)
	}
	if err != nil {
		return fmt.Errorf("register pair %q: %w", pair, err)
	}
	return nil
}

// GrantIncarnationRead lets role read IncarnationKey.
func GrantIncarnationRead(ctx context.Context, auth clientv3.Auth, role string) error {
	_, err := auth.RoleGrantPermission(ctx, role, IncarnationKey, "", clientv3.PermissionType(clientv3.PermRead))
	return err
}

// ListEarlierRemovals returns the removals of earlier releases, which are only in the database.
func ListEarlierRemovals(ctx context.Context, kv clientv3.KV) (Removals, error) {
	response, err := kv.Get(ctx, fleetPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	removals := Removals{}
	for _, entry := range response.Kvs {
		pair, key, _ := strings.Cut(strings.TrimPrefix(string(entry.Key), fleetPrefix), "/")
		if key == registeredKey && string(entry.Value) == removedValue {
			removals[pair] = 1
		}
	}
	return removals, nil
}

// AddUserAndRole creates a user without a password and a role, both called name, unless they exist.
func AddUserAndRole(ctx context.Context, auth clientv3.Auth, name string) error {
	if _, err := auth.RoleAdd(ctx, name); err != nil && !errors.Is(err, rpctypes.ErrRoleAlreadyExist) {
		return err
	}
	_, err := auth.UserAddWithOptions(ctx, name, "", &clientv3.UserAddOptions{NoPassword: true})
	if errors.Is(err, rpctypes.ErrUserAlreadyExist) {
		return nil
	}
	return err
}
