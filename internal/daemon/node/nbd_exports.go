package node

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"twindisk/internal/control/admin"
	"twindisk/internal/serve/access"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/nbd"
)

// exportTarget is a parsed export name. The access check and the open use the same value, so they mean the same volume.
type exportTarget struct {
	// server is nil if the volume is not served.
	server *volumeServer
	// requestedName is the volume's plain or qualified name, and volumeName the plain one.
	requestedName, volumeName string
	// snapshotName counts only if isSnapshot. It may end with admin.DeltaSeparator and a bitmap's name.
	snapshotName                      string
	isQualified, isImport, isSnapshot bool
	// token follows the name. It is that of a URI, or the ID of a snapshot.
	token string
	// The access check sets those of holder.Target.
	needsToken, isReadOnly bool
}

// nbdTarget is the export that a client has named.
type nbdTarget struct {
	exportTarget
	client attachment.Client
}

// resolveExportName returns the target of exportName, and the error of findServer for it.
func (f *frontend) resolveExportName(exportName string) (target exportTarget, err error) {
	exportName, target.token, _ = strings.Cut(exportName, attachment.TokenSeparator)
	exportName, target.snapshotName, target.isSnapshot = strings.Cut(exportName, admin.SnapshotSeparator)
	target.requestedName, target.isImport = strings.CutSuffix(exportName, admin.ImportExportSuffix)
	target.volumeName, target.isQualified = attachment.ParseName(target.requestedName)
	target.server, err = f.findServer(target.volumeName, target.isImport)
	return target, err
}

// ListNames implements nbd.Exports.
func (f *frontend) ListNames(userID int) []string {
	if f.checkPrimary() != nil {
		return nil
	}
	f.mutex.Lock()
	names := slices.Sorted(maps.Keys(f.servers))
	f.mutex.Unlock()
	for _, listed := range f.snapshots.List() {
		if listed.State == admin.SnapshotReady {
			names = append(names, listed.GetExportName())
		}
	}
	var targets []exportTarget
	for _, name := range names {
		if target, err := f.resolveExportName(name); err == nil {
			targets = append(targets, target)
		}
	}
	targets, _ = f.filterAllowedTargets(access.Client{UserID: userID}, targets) // Open reports the error.
	names = names[:0]
	for _, target := range targets {
		names = append(names, target.formatPlainName())
	}
	return names
}

// formatPlainName returns the name of the volume's or the snapshot's export, without an ID or a token.
func (t exportTarget) formatPlainName() string {
	if t.isSnapshot {
		return t.volumeName + admin.SnapshotSeparator + t.snapshotName
	}
	return t.volumeName
}

// LookUp implements nbd.Exports.
func (f *frontend) LookUp(request nbd.OpenRequest) (bitmapNames []string, err error) {
	t, err := f.findNBDTarget(request)
	if err != nil || !t.isSnapshot {
		return nil, err
	}
	opened, err := f.openSnapshot(t, true)
	return slices.Sorted(maps.Keys(opened.Bitmaps)), err
}

func (f *frontend) findNBDTarget(request nbd.OpenRequest) (t nbdTarget, err error) {
	t.client = attachment.IdentifyNBDClient(request.PID, request.HasAllocationContext)
	t.exportTarget, err = f.resolveExportName(request.Name)
	t.client.UsesQualifiedName = t.isQualified
	if request.HasAllocationContext && !t.isImport {
		t.client.AssumeHypervisor()
	}
	client := access.Client{UserID: request.UserID, PID: request.PID, IsVM: t.client.IsHypervisor}
	checked, accessErr := f.checkAccess(client, t.exportTarget)
	if t.exportTarget, err = checked, cmp.Or(accessErr, err); err != nil {
		return t, err
	}
	if t.isImport && t.client.IsVM() {
		return t, newUnfinishedImportError(t.volumeName)
	}
	// Only release 0.4.0 has made such a process the owner, and its VM runs on. A failed import cannot be resumed.
	if t.client.NeedsURI {
		owner, isOwned := f.tokens.findOwner(t.server.id, t.volumeName)
		t.client.NeedsURI = !t.isImport && (!isOwned || t.client.PID == 0 || owner.Process.PID != t.client.PID)
	}
	if t.isQualified && t.requestedName != t.server.qualifiedName {
		return t, nbd.UnknownExportError(fmt.Sprintf("volume %.70q does not exist: another volume now has its name", t.requestedName))
	}
	return t, nil
}

// Open implements nbd.Exports.
func (f *frontend) Open(request nbd.OpenRequest) (nbd.Export, error) {
	t, err := f.findNBDTarget(request)
	if err != nil {
		return nbd.Export{}, err
	}
	if t.isSnapshot {
		return f.openSnapshot(t, request.IsQuery)
	}
	target := holder.Target{NeedsToken: t.needsToken, IsReadOnly: t.isReadOnly}
	if request.IsRestored {
		target.Access = holder.RestoreNBD
	}
	if t.token != "" {
		if err := target.URI.UnmarshalText([]byte(t.token)); err != nil || target.URI.IsZero() {
			return nbd.Export{}, holder.ErrUnknownURI
		}
		if t.client.NeedsURI || !t.client.IsHypervisor {
			t.client = attachment.Client{Process: t.client.Process} // Its token alone decides.
		}
	}
	f.mutex.Lock()
	vhost := t.server.vhost
	f.mutex.Unlock()
	if vhost != nil {
		vhost.WaitForEndingConnection()
	}
	opened, err := t.server.openNBD(t.client, target, request.IsQuery)
	if errors.Is(err, holder.ErrSecondary) {
		err = fmt.Errorf("node %s is the secondary: %w", f.config.Node, holder.ErrSecondary)
	}
	if err == nil && t.client.IsHypervisor && opened.IsWritable() {
		opened.Store, opened.StorePrefix = f.connections, formatNBDStorePrefix(t.server)
	}
	return opened, err
}

func formatNBDStorePrefix(server *volumeServer) string {
	return server.qualifiedName + "/nbd/"
}
