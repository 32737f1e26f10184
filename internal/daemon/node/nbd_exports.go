package node

import (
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

// nbdTarget is the export that a client has named.
type nbdTarget struct {
	client attachment.Client
	server *volumeServer
	// volumeName is the plain name. snapshotName counts only if isSnapshot.
	volumeName, snapshotName string
	isSnapshot               bool
	// token follows the name. It is that of a URI, or the ID of a snapshot.
	token string
}

// ListNames implements nbd.Exports.
func (f *frontend) ListNames(userID int) []string {
	if f.checkPrimary() != nil {
		return nil
	}
	f.mutex.Lock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(f.servers)), f.isImportingLocked)
	f.mutex.Unlock()
	for _, listed := range f.snapshots.List() {
		if listed.State == admin.SnapshotReady {
			names = append(names, listed.GetExportName())
		}
	}
	names, _ = f.filterAllowedExports(access.Client{UserID: userID}, names) // Open reports the error.
	return names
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
	request.Name, t.token, _ = strings.Cut(request.Name, attachment.TokenSeparator)
	var requestedName string
	requestedName, t.snapshotName, t.isSnapshot = strings.Cut(request.Name, admin.SnapshotSeparator)
	requestedName, isImporter := strings.CutSuffix(requestedName, admin.ImportExportSuffix)
	t.volumeName, t.client.UsesQualifiedName = attachment.ParseName(requestedName)
	if request.HasAllocationContext && !isImporter {
		t.client.AssumeHypervisor()
	}
	if err := f.checkAccess(access.Client{UserID: request.UserID, PID: request.PID, IsVM: t.client.IsHypervisor}, request.Name); err != nil {
		return t, err
	}
	if t.server, err = f.findServer(t.volumeName, isImporter && !t.client.IsVM()); err != nil {
		return t, err
	}
	// Only release 0.4.0 has made such a process the owner, and its VM runs on. A failed import cannot be resumed.
	if t.client.NeedsURI {
		owner, isOwned := f.tokens.findOwner(t.server.id, t.volumeName)
		t.client.NeedsURI = !isImporter && (!isOwned || t.client.PID == 0 || owner.Process.PID != t.client.PID)
	}
	if t.client.UsesQualifiedName && requestedName != t.server.qualifiedName {
		return t, nbd.UnknownExportError(fmt.Sprintf("volume %.70q does not exist: another volume now has its name", requestedName))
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
	var target holder.Target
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
