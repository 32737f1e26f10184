// Package importer copies a disk image, or an NBD export, into a new volume, with qemu-img over NBD.
//
// The volume has IsImporting from its creation until its content is durable. Its catalog entry stores that through crashes and failovers.
package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/delay"
	"twindisk/internal/base/imageformat"
	"twindisk/internal/control/admin"
)

// maxOutputBytes bounds the end of a tool's output that an error quotes.
const maxOutputBytes = 400

// Options describes an import.
type Options struct {
	Name string
	// Source is the path of an image or an NBD URI. Only an image needs a Format.
	Source       string
	Format       imageformat.Format
	Provisioning admin.Provisioning
	// Size, unless it is 0, replaces the image's size, which it must not be below.
	Size   int64
	Serial string
	// NBDSocketPath is the primary's socket. Its directory also holds the import's lock file.
	NBDSocketPath string
	// These follow the creation of the volume, the copy, and the comparison with the source. The last two may be nil.
	OnCreateProgress, OnCopyProgress, OnCompareProgress func(admin.Progress)
	// AllowsQCOW2Header lets a raw Source have the header of a qcow2 image, and AllowsAnyHeader that of any format.
	AllowsQCOW2Header, AllowsAnyHeader bool
}

func (o Options) allowsHeader(format imageformat.Format) bool {
	return o.AllowsAnyHeader || o.AllowsQCOW2Header && format == imageformat.QCOW2
}

// IsUnfinished reports that an import into the volume called name is running or was interrupted.
func IsUnfinished(volumes []admin.Volume, name string) bool {
	index := findVolume(volumes, name)
	return index >= 0 && volumes[index].IsImporting
}

// Import creates the volume with the image's content. It restarts an interrupted
// import, succeeds if the volume already has that content, and changes no other existing volume.
func Import(ctx context.Context, service admin.Service, options Options) error {
	if _, err := exec.LookPath("qemu-img"); err != nil {
		return fmt.Errorf("%w: install the package qemu-utils", err)
	}
	image, err := openSource(ctx, options.Source, options.Format)
	if err != nil {
		return err
	}
	defer image.close()
	if image.size == 0 {
		return fmt.Errorf("%s is empty", options.Source)
	}
	if options.Size != 0 && options.Size < image.size {
		return fmt.Errorf("%s has %d bytes, which exceeds the requested size of %d", options.Source, image.size, options.Size)
	}
	if container := image.unexpectedContainer; container != nil && !options.allowsHeader(container.Format) {
		return container.Refuse(options.Source)
	}
	if err := image.checkIntegrity(ctx); err != nil {
		return fmt.Errorf("%s is truncated or damaged: copy it again, or repair a copy with `qemu-img check -r all`: %w", options.Source, err)
	}
	if _, err := service.GetStatus(ctx); err != nil { // A node that is down may have no run directory for the lock.
		return err
	}
	lock, err := LockVolume(options.NBDSocketPath, options.Name)
	if err != nil {
		return err
	}
	defer lock.Close()

	status, err := WaitForDetachedVolumes(ctx, service, options.Name)
	if err != nil {
		return err
	}
	if !status.Serving {
		return fmt.Errorf("node %s does not serve the volumes: import on the primary", status.Node)
	}
	index, size := findVolume(status.Volumes, options.Name), cmp.Or(options.Size, (image.size+block.Size-1)/block.Size*block.Size)
	switch {
	case index >= 0 && status.Volumes[index].Attached:
		return fmt.Errorf("volume %s exists and is in use", options.Name)
	case index >= 0 && !IsUnfinished(status.Volumes, options.Name):
		// qemu-img compare takes the end of the shorter image for zeros.
		if readySize := status.Volumes[index].ReadySize; readySize != size {
			err = fmt.Errorf("the volume has %d bytes, and the import needs %d", readySize, size)
		} else if serial := status.Volumes[index].Serial; serial != cmp.Or(options.Serial, serial) {
			err = fmt.Errorf("the volume has the serial number %s", serial)
		} else {
			err = compareImage(ctx, image, options.Name, options)
		}
		if err != nil {
			return fmt.Errorf("volume %s exists and does not match the image, so choose another name: %w", options.Name, err)
		}
		return nil
	}
	spec := admin.VolumeSpec{Name: options.Name, Size: size, Provisioning: options.Provisioning, Serial: options.Serial, IsImporting: true}
	if err = copyImage(ctx, service, image, options, spec); err == nil || hasNoUnfinishedImport(ctx, service, options.Name) {
		return err // The node may have refused the volume, so there is nothing to finish.
	}
	return fmt.Errorf("%w; repeat the command to finish, or delete volume %s", err, options.Name)
}

// WaitForDetachedVolumes returns the node's status once no volume in names is attached, or after 5 s. One counts as
// attached until the last requests of a closed connection have ended, and a restarted node has its peer's first report.
func WaitForDetachedVolumes(ctx context.Context, service admin.Service, names ...string) (status admin.Status, err error) {
	const pollInterval, timeout = 50 * time.Millisecond, 5 * time.Second
	for deadline := time.Now().Add(timeout); ; {
		status, err = service.GetStatus(ctx)
		isAttached := err == nil && slices.ContainsFunc(status.Volumes, func(volume admin.Volume) bool {
			return volume.Attached && slices.Contains(names, volume.Name)
		})
		if !isAttached || time.Now().After(deadline) || !delay.Sleep(ctx, pollInterval) {
			return status, err
		}
	}
}

// hasNoUnfinishedImport reports that the node serves, and has no unfinished import called name.
func hasNoUnfinishedImport(ctx context.Context, service admin.Service, name string) bool {
	status, err := service.GetStatus(ctx)
	return err == nil && status.Serving && !IsUnfinished(status.Volumes, name)
}

// findVolume returns the index of the volume called name, or -1.
func findVolume(volumes []admin.Volume, name string) int {
	return slices.IndexFunc(volumes, func(volume admin.Volume) bool { return volume.Name == name })
}

// copyImage creates the volume of spec, fills it and finishes its import.
func copyImage(ctx context.Context, service admin.Service, image *source, options Options, spec admin.VolumeSpec) error {
	if err := service.CreateVolume(ctx, spec, options.OnCreateProgress); err != nil {
		return err
	}
	status, err := service.GetStatus(ctx)
	if err != nil {
		return err
	}
	if !IsUnfinished(status.Volumes, options.Name) {
		return fmt.Errorf("volume %s was deleted meanwhile", options.Name)
	}
	id := status.Volumes[findVolume(status.Volumes, options.Name)].ID
	exportName := options.Name + admin.ImportExportSuffix
	target := formatTargetName(exportName, options)
	if err := runTool(ctx, image, &progressParser{totalBytes: image.size, onProgress: options.OnCopyProgress},
		"qemu-img", "convert", "-p", "-n", "-W", "--target-is-zero", "-t", "writeback", "-O", "raw", image.name, target); err != nil {
		return err
	}
	// qemu-img does not report a failure of its last flush.
	if err := runTool(ctx, image, nil, "qemu-io", "-f", "raw", "-c", "flush", target); err != nil {
		return err
	}
	// A lease holds off only this host's writers, and only for a time.
	if err := image.dropCache(); err != nil {
		return err
	}
	if err := errors.Join(compareImage(ctx, image, exportName, options), image.checkFileSize()); err != nil {
		return fmt.Errorf("%s has changed during the copy or is unreadable, so stop its VM first: %w", options.Source, err)
	}
	return service.FinishImport(ctx, id)
}

func compareImage(ctx context.Context, image *source, exportName string, options Options) error {
	progress := &progressParser{totalBytes: image.size, onProgress: options.OnCompareProgress}
	err := runTool(ctx, image, progress, "qemu-img", "compare", "-p", image.name, formatTargetName(exportName, options))
	if difference := bytes.TrimSpace(progress.partialLine); err != nil && len(difference) > 0 {
		return errors.New(string(difference))
	}
	return err
}

// LockVolume excludes other imports and restores of the volume called name until the result is closed.
func LockVolume(nbdSocketPath, name string) (*os.File, error) {
	path := filepath.Join(filepath.Dir(nbdSocketPath), "import-"+url.PathEscape(name)+".lock")
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another import into volume %s is running: %w", name, err), file.Close())
	}
	return file, nil
}

func formatTargetName(exportName string, options Options) string {
	return formatImageName(map[string]any{"driver": "raw", "file": map[string]any{
		"driver": "nbd", "export": exportName, "server": map[string]string{"type": "unix", "path": options.NBDSocketPath},
	}})
}

// formatImageName uses QEMU's json: syntax, in which no character of a path is special.
func formatImageName(options map[string]any) string {
	text, _ := json.Marshal(options) // The values are strings, numbers, maps and nil.
	return "json:" + string(text)
}

// runTool quotes the tool's output in its error, except what went to a non-nil stdout.
func runTool(ctx context.Context, image *source, stdout io.Writer, name string, arguments ...string) error {
	var output bytes.Buffer
	command := exec.CommandContext(ctx, name, arguments...)
	if image.file != nil {
		command.ExtraFiles = []*os.File{image.file}
	}
	command.Stdout, command.Stderr = &output, &output
	if stdout != nil {
		command.Stdout = stdout
	}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Run(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, bytes.TrimSpace(output.Bytes()[max(0, output.Len()-maxOutputBytes):]))
	}
	return nil
}
