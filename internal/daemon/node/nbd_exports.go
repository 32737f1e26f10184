package node

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/serve/access"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/nbd"
	"twindisk/internal/serve/vmhistory"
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
func (f *frontend) LookUp(request nbd.OpenRequest) error {
	t, err := f.findNBDTarget(request)
	if err == nil && t.isSnapshot {
		_, err = f.openSnapshot(t, true)
	}
	return err
}

func (f *frontend) findNBDTarget(request nbd.OpenRequest) (t nbdTarget, err error) {
	t.client = attachment.IdentifyNBDClient(request.PID, request.HasAllocationContext)
	request.Name, t.token, _ = strings.Cut(request.Name, attachment.TokenSeparator)
	var requestedName string
	requestedName, t.snapshotName, t.isSnapshot = strings.Cut(request.Name, admin.SnapshotSeparator)
	requestedName, isImporter := strings.CutSuffix(requestedName, admin.ImportExportSuffix)
	t.volumeName, t.client.UsesQualifiedName = attachment.ParseName(requestedName)
	t.client.IsRestored = request.IsRestored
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
	if t.client.NeedsURI && (isImporter || t.client.PID != 0 && t.client.PID == t.server.registry.GetOwnerPID()) {
		t.client.NeedsURI = false
	}
	if t.client.UsesQualifiedName && requestedName != t.server.registry.GetQualifiedName() {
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
	var uri block.Token
	if t.token != "" {
		if err := uri.UnmarshalText([]byte(t.token)); err != nil || uri.IsZero() {
			return nbd.Export{}, holder.ErrUnknownURI
		}
		t.client = attachment.Client{Process: t.client.Process} // Its token alone decides.
	}
	opened, err := t.server.openNBD(t.client, uri, request.IsQuery)
	if err == nil && t.client.IsHypervisor && opened.IsWritable() {
		opened.Store, opened.StorePrefix = f.connections, formatNBDStorePrefix(t.server)
	}
	if err == nil && !request.IsQuery {
		kind, release := vmhistory.NBDReader, opened.Release
		if opened.IsWritable() {
			kind = vmhistory.NBDWriter
		}
		connection := t.server.recordConnection(t.client, kind)
		opened.Release = func(hasDetached bool) {
			connection.Close(hasDetached)
			release(hasDetached)
		}
	}
	return opened, err
}

func formatNBDStorePrefix(server *volumeServer) string {
	return server.registry.GetQualifiedName() + "/nbd/"
}
