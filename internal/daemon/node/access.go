package node

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/serve/access"
)

// checkAccess fails unless client may open target. It returns target with the results of the check.
func (f *frontend) checkAccess(client access.Client, target exportTarget) (exportTarget, error) {
	allowed, err := f.filterAllowedTargets(client, []exportTarget{target})
	if len(allowed) == 0 {
		return target, cmp.Or(err, fmt.Errorf("user %d: %w", client.UserID, access.ErrDenied))
	}
	return allowed[0], nil
}

// filterAllowedTargets returns the targets that client may open, with their needsToken and isReadOnly.
func (f *frontend) filterAllowedTargets(client access.Client, targets []exportTarget) (allowed []exportTarget, err error) {
	if access.IsTrusted(client.UserID) {
		return targets, nil
	}
	policy, err := access.LoadPolicy(f.config.VMUserDirectory())
	if err != nil {
		return nil, err
	}
	for _, target := range targets {
		if described := f.describeTarget(target); !target.isImport && policy.Allows(client, described) {
			target.needsToken = !policy.IsEntitled(client, described)
			target.isReadOnly = client.IsVM && policy.IsReadOnly(client.UserID, described)
			allowed = append(allowed, target)
		}
	}
	return allowed, nil
}

func (f *frontend) describeTarget(target exportTarget) access.Target {
	described := access.Target{Names: []string{target.requestedName}}
	if server := target.server; server != nil {
		described = access.Target{
			IsServed: true, Names: []string{server.qualifiedName}, VMPIDs: f.vms.history.ListPIDs(server.qualifiedName),
		}
		if !server.isNameReused { // Otherwise a definition with the plain name may be that of the previous customer.
			described.Names = append(described.Names, server.name)
		}
	}
	if described.IsSnapshot = target.isSnapshot; target.isSnapshot {
		snapshotName, _, _ := strings.Cut(target.snapshotName, admin.DeltaSeparator)
		for _, name := range slices.Clone(described.Names) {
			described.Names = append(described.Names, name+admin.SnapshotSeparator+snapshotName)
		}
	}
	return described
}

// shareSockets gives paths the group of the vhost-user directory, so that one group admits the VMs' users.
func shareSockets(settings *config.Node, paths ...string) error {
	info, err := os.Stat(settings.VhostDirectory())
	for _, path := range paths {
		if err == nil {
			err = os.Chown(path, -1, int(info.Sys().(*syscall.Stat_t).Gid))
		}
	}
	return err
}

func shareNBDSockets(settings *config.Node) error {
	directory := filepath.Dir(settings.NBDVolumeSocketPath("volume"))
	if err := cmp.Or(os.MkdirAll(directory, 0o750),
		shareSockets(settings, directory, settings.NBDSocketPath())); err != nil {
		return err
	}
	return os.Chmod(directory, os.ModeSetgid|0o750)
}
