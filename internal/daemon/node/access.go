package node

import (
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

// checkAccess fails unless a process of userID may open exportName, which names a volume or a snapshot.
func (f *frontend) checkAccess(userID int, isVM bool, exportName string) error {
	allowed, err := f.filterAllowedExports(userID, isVM, []string{exportName})
	if err == nil && len(allowed) == 0 {
		err = fmt.Errorf("user %d: %w", userID, access.ErrDenied)
	}
	return err
}

// filterAllowedExports removes from exportNames those that a process of userID may not open.
func (f *frontend) filterAllowedExports(userID int, isVM bool, exportNames []string) ([]string, error) {
	if access.IsTrusted(userID) {
		return exportNames, nil
	}
	policy, err := access.LoadPolicy(f.config.VMUserDirectory())
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(exportNames, func(name string) bool {
		return !policy.Allows(userID, isVM, f.describeTarget(name))
	}), nil
}

// describeTarget returns a target without an owner if exportName names no served volume.
func (f *frontend) describeTarget(exportName string) access.Target {
	volumeName, snapshotName, isSnapshot := strings.Cut(exportName, admin.SnapshotSeparator)
	name, _ := attachment.ParseName(volumeName)
	target := access.Target{Names: []string{volumeName}}
	f.mutex.Lock()
	server := f.servers[name]
	isNameReused := server != nil && server.volume.IsNameReused
	f.mutex.Unlock()
	if server != nil {
		target = access.Target{Names: []string{server.registry.GetQualifiedName()}, OwnerPID: server.registry.GetOwnerPID()}
		if !isNameReused { // Otherwise a definition with the plain name may be that of the previous customer.
			target.Names = append(target.Names, name)
		}
	}
	if isSnapshot {
		for _, name := range slices.Clone(target.Names) {
			target.Names = append(target.Names, name+admin.SnapshotSeparator+snapshotName)
		}
	}
	return target
}

// shareNBDSockets gives the NBD sockets the group of the vhost-user directory, so that one group admits the VMs' users.
func shareNBDSockets(settings *config.Node) error {
	info, err := os.Stat(settings.VhostDirectory())
	if err != nil {
		return err
	}
	directory := filepath.Dir(settings.NBDVolumeSocketPath("volume"))
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	for _, path := range []string{directory, settings.NBDSocketPath()} {
		if err := os.Chown(path, -1, int(info.Sys().(*syscall.Stat_t).Gid)); err != nil {
			return err
		}
	}
	return os.Chmod(directory, os.ModeSetgid|0o750)
}
