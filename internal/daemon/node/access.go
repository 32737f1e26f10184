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
	"twindisk/internal/serve/attachment"
)

// checkAccess fails unless client may open exportName, which names a volume or a snapshot.
func (f *frontend) checkAccess(client access.Client, exportName string) error {
	allowed, err := f.filterAllowedExports(client, []string{exportName})
	if err == nil && len(allowed) == 0 {
		err = fmt.Errorf("user %d: %w", client.UserID, access.ErrDenied)
	}
	return err
}

// filterAllowedExports removes from exportNames those that client may not open.
func (f *frontend) filterAllowedExports(client access.Client, exportNames []string) ([]string, error) {
	if access.IsTrusted(client.UserID) {
		return exportNames, nil
	}
	policy, err := access.LoadPolicy(f.config.VMUserDirectory())
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(exportNames, func(name string) bool {
		return !policy.Allows(client, f.describeTarget(name))
	}), nil
}

// describeTarget returns a target without VMs if exportName names no served volume.
func (f *frontend) describeTarget(exportName string) access.Target {
	volumeName, snapshotName, isSnapshot := strings.Cut(exportName, admin.SnapshotSeparator)
	name, _ := attachment.ParseName(volumeName)
	target := access.Target{Names: []string{volumeName}}
	f.mutex.Lock()
	server := f.servers[name]
	isNameReused := server != nil && server.volume.IsNameReused
	f.mutex.Unlock()
	if server != nil {
		qualifiedName := attachment.FormatQualifiedName(name, server.id)
		target = access.Target{Names: []string{qualifiedName}, VMPIDs: f.vms.history.ListPIDs(qualifiedName)}
		if !isNameReused { // Otherwise a definition with the plain name may be that of the previous customer.
			target.Names = append(target.Names, name)
		}
	}
	if isSnapshot {
		snapshotName, _, _ = strings.Cut(snapshotName, admin.DeltaSeparator)
		for _, name := range slices.Clone(target.Names) {
			target.Names = append(target.Names, name+admin.SnapshotSeparator+snapshotName)
		}
	}
	return target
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
