package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"twindisk/internal/base/block"
	"twindisk/internal/base/imageformat"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/importer"
	"twindisk/internal/tools/libvirt"
)

// The states of a listedVolume.
const (
	volumeReady        = "ready"
	volumeInitializing = "initializing"
	volumeImporting    = "importing"
)

// listedVolume is a volume as commands print it.
type listedVolume struct {
	admin.Volume
	State string `json:"state"`
}

func newVolumeCommand() *cobra.Command {
	return newGroupCommand("volume", "Manage the pair's volumes",
		newVolumeCreateCommand(), newVolumeListCommand(), newVolumeResizeCommand(), newVolumeSetCommand(), newVolumeDeleteCommand(),
		newVolumeImportCommand(), newVolumeAdoptCommand(), newVolumeAcceptImageCommand(), newVolumeCompleteCommand(),
		newVolumeXMLCommand(), newVolumeAttachCommand(), newVolumeAllowRestoreCommand(), newSnapshotCommand(), newBitmapCommand())
}

// bindCreation adds what all commands that create a volume share. The limits follow create, which they would slow down.
func bindCreation(
	cmd *cobra.Command, spec *admin.VolumeSpec, sizeUsage string, create func(*cobra.Command, localNode, []string) error,
) *cobra.Command {
	cmd.Flags().Var((*config.Size)(&spec.Size), "size", sizeUsage+"; units are binary")
	cmd.Flags().StringVar(&spec.Serial, "serial", "", "the serial `NUMBER` that the guest sees, of up to 20 characters (default: from NAME)")
	addLimitFlags(cmd)
	return bindLocalNode(cmd, func(cmd *cobra.Command, node localNode, arguments []string) error {
		spec.Name = arguments[0]
		change := getLimitChange(cmd, spec.Name)
		if _, err := change.Apply(admin.Limits{}); err != nil {
			return err
		}
		if err := create(cmd, node, arguments); err != nil {
			return err
		}
		if change != (admin.LimitChange{Name: spec.Name}) {
			if err := node.SetVolumeLimits(context.WithoutCancel(cmd.Context()), change); err != nil {
				return fmt.Errorf("volume %s is ready, but its limits need `twindisk volume set`: %w", spec.Name, err)
			}
		}
		return printVolume(cmd, node, spec.Name)
	})
}

func newVolumeCreateCommand() *cobra.Command {
	var spec admin.VolumeSpec
	cmd := bindCreation(&cobra.Command{
		Use: "create NAME --size SIZE", Short: "Create a volume that reads as zeros", Args: cobra.ExactArgs(1),
	}, &spec, "the size, such as 100G", func(cmd *cobra.Command, node localNode, _ []string) error {
		spec.Provisioning = getProvisioning(cmd)
		return createVolume(cmd, node, spec)
	})
	requireFlag(cmd, "size")
	addSparseFlag(cmd)
	addIfNotExistsFlag(cmd, &spec)
	addPathFlags(cmd, &spec, "an existing file or block device on node %s, which is erased")
	return cmd
}

func newVolumeAdoptCommand() *cobra.Command {
	spec := admin.VolumeSpec{Provisioning: admin.Adopted}
	cmd := bindCreation(&cobra.Command{
		Use: "adopt NAME [--path-a PATH] [--path-b PATH]", Short: "Replicate an existing raw file or block device in place", Args: cobra.ExactArgs(1),
		Long: "Replicate an existing raw file or block device in place. The primary's image keeps\nits content, and the secondary's is overwritten to match it.",
	}, &spec, "grow the adopted volume to this size", func(cmd *cobra.Command, node localNode, _ []string) error {
		if err := createVolume(cmd, node, spec); err != nil || spec.Size == 0 {
			return err
		}
		if err := resizeVolume(cmd, node, spec.Name, spec.Size); err != nil {
			return fmt.Errorf("volume %s is adopted, but lacks its size and its limits: %w; then repeat the command with --if-not-exists", spec.Name, err)
		}
		return nil
	})
	addIfNotExistsFlag(cmd, &spec)
	addPathFlags(cmd, &spec, "the image on node %s")
	addAnyHeaderFlag(cmd, &spec.AllowsAnyHeader)
	return cmd
}

func addAnyHeaderFlag(cmd *cobra.Command, value *bool) {
	cmd.Flags().BoolVar(value, "allow-any-header", false, "take the image as raw, although it has the header of another format")
}

func newVolumeAcceptImageCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "accept-image PATH...", Short: "Let this node use and overwrite images that it has refused", Args: cobra.MinimumNArgs(1),
		Long: "Let this node use the file or block device at each PATH for its volume, and overwrite what differs.\nThe node need not be running.",
	}, addAudit("accept-image", func(cmd *cobra.Command, node localNode, arguments []string) error {
		for _, argument := range arguments {
			path, err := filepath.Abs(argument)
			if err == nil {
				err = catalog.AcceptImage(node.config.MetadataDirectory(), path)
			}
			if err == nil {
				err = printResult(cmd, map[string]string{"path": path}, "This node may overwrite %s when it next starts or connects.", path)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}))
}

func createVolume(cmd *cobra.Command, node localNode, spec admin.VolumeSpec) error {
	for _, path := range spec.Paths {
		if path != "" && !filepath.IsAbs(path) {
			return fmt.Errorf("path %q must be absolute, because the node opens it", path)
		}
	}
	bar := newProgressBar(cmd, "initializing")
	defer bar.clear()
	return node.CreateVolume(cmd.Context(), spec, bar.update)
}

func resizeVolume(cmd *cobra.Command, node localNode, name string, size int64) error {
	bar := newProgressBar(cmd, "initializing")
	defer bar.clear()
	return node.ResizeVolume(cmd.Context(), name, size, bar.update)
}

func newVolumeImportCommand() *cobra.Command {
	var format string
	var allowsQCOW2Header, allowsAnyHeader bool
	var spec admin.VolumeSpec
	cmd := bindCreation(&cobra.Command{
		Use: "import NAME {IMAGE --format FORMAT | NBD-URI}", Short: "Create a volume with the content of an image or an NBD export", Args: cobra.ExactArgs(2),
	}, &spec, "a larger size than the image's", func(cmd *cobra.Command, node localNode, arguments []string) error {
		if isRemote(cmd) {
			return errNeedsHost
		}
		if format == "" && !importer.IsNBDURI(arguments[1]) {
			return errors.New(`required flag "format" not set: the format of an image is never guessed`)
		}
		createBar, copyBar, compareBar := newLoggedProgressBar(cmd, "initializing"), newLoggedProgressBar(cmd, "copying"), newLoggedProgressBar(cmd, "comparing")
		err := importer.Import(cmd.Context(), node.Service, importer.Options{
			Name: arguments[0], Source: arguments[1], Format: imageformat.Format(format), Provisioning: getProvisioning(cmd),
			Size: spec.Size, Serial: spec.Serial,
			NBDSocketPath: node.config.NBDSocketPath(), AllowsQCOW2Header: allowsQCOW2Header, AllowsAnyHeader: allowsAnyHeader,
			OnCreateProgress: createBar.update, OnCopyProgress: copyBar.update, OnCompareProgress: compareBar.update,
		})
		for _, bar := range []*progressBar{createBar, copyBar, compareBar} {
			bar.clear()
		}
		return err
	})
	var formatNames []string
	for _, format := range importer.Formats {
		formatNames = append(formatNames, string(format))
	}
	cmd.Flags().StringVar(&format, "format", "", "the `FORMAT` of IMAGE: "+strings.Join(formatNames, ", ")+"; vhd means vpc")
	addAnyHeaderFlag(cmd, &allowsAnyHeader)
	cmd.Flags().BoolVar(&allowsQCOW2Header, "allow-qcow2-header", false, "copy a raw IMAGE as it is, although it starts with a qcow2 header")
	completeFlag(cmd, "format", formatNames...)
	addSparseFlag(cmd)
	return cmd
}

func newVolumeListCommand() *cobra.Command {
	return bindStatus(&cobra.Command{
		Use: "list", Short: "List the volumes",
	}, func(cmd *cobra.Command, _ localNode, status admin.Status, _ []string) error {
		const header = "NAME\tSIZE\tPROVISIONING\tSTATE\tATTACHED\tVHOST SOCKET\tLIMITS\tSERIAL"
		volumes := listVolumes(status)
		return printTable(cmd, map[string]any{"volumes": volumes}, header, volumes, func(v listedVolume) []any {
			return []any{
				v.Name, formatBytes(v.Size), v.Provisioning, v.State, formatFlag(v.Attached), v.VhostSocket,
				formatLimits(v.Limits), cmp.Or(v.Serial, "-"),
			}
		})
	})
}

// resizeTarget is a size, or with a plus sign an increment.
type resizeTarget struct {
	config.Size
	isIncrement bool
}

func (r *resizeTarget) Set(text string) error {
	r.isIncrement = strings.HasPrefix(strings.TrimSpace(text), "+")
	return r.Size.Set(text)
}

func newVolumeResizeCommand() *cobra.Command {
	var target resizeTarget
	cmd := bindLocalNode(&cobra.Command{
		Use: "resize NAME --size [+]SIZE", Short: "Grow a volume, also while a guest uses it", Args: cobra.ExactArgs(1), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		size := int64(target.Size)
		if target.isIncrement {
			volume, err := node.findVolume(cmd.Context(), arguments[0])
			if err != nil {
				return err
			}
			size += cmp.Or(volume.ReadySize, volume.Size) // So a repetition finishes an interrupted growth.
		}
		if err := resizeVolume(cmd, node, arguments[0], size); err != nil && target.isIncrement {
			return fmt.Errorf("%w; a repetition must use --size %d, since an increment may apply twice", err, size)
		} else if err != nil {
			return err
		}
		return printVolume(cmd, node, arguments[0])
	})
	cmd.Flags().Var(&target, "size", "the new size, such as 200G, or an increment, such as +10G; units are binary")
	requireFlag(cmd, "size")
	return cmd
}

func newVolumeDeleteCommand() *cobra.Command {
	return bindStatus(&cobra.Command{
		Use: "delete NAME", Short: "Delete a volume that no client uses", Args: cobra.ExactArgs(1), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, status admin.Status, arguments []string) error {
		name := arguments[0]
		if err := node.DeleteVolume(cmd.Context(), name); err != nil {
			return err
		}
		existed := slices.ContainsFunc(status.Volumes, func(volume admin.Volume) bool { return volume.Name == name })
		format := "Deleted volume %s."
		if !existed {
			format = "Volume %s does not exist."
		}
		return printResult(cmd, map[string]any{"name": name, "existed": existed}, format, name)
	})
}

func newVolumeXMLCommand() *cobra.Command {
	var target string
	var usesNBD bool
	cmd := bindLocalNode(&cobra.Command{
		Use: "xml NAME", Short: "Print a volume's disk element for libvirt", Args: cobra.ExactArgs(1), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		volume, err := node.findVolume(cmd.Context(), arguments[0])
		if err != nil {
			return err
		}
		if volume.State == volumeImporting || volume.ReadySize == 0 {
			return fmt.Errorf("volume %s is not ready: its state is %s", volume.Name, volume.State)
		}
		element, err := formatDiskElement(node.config, volume.Volume, target, usesNBD)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"xml": element}, "%s", element)
	})
	cmd.Flags().StringVar(&target, "target", "vda", "the disk's `NAME` in the domain")
	cmd.Flags().BoolVar(&usesNBD, "nbd", false, "attach the disk over NBD instead of vhost-user")
	return cmd
}

// formatDiskElement uses the qualified name, so that the definition never attaches a later volume of the same name.
func formatDiskElement(settings *config.Node, volume admin.Volume, target string, usesNBD bool) (string, error) {
	path := settings.VhostSocketPath(volume.QualifiedName)
	if err := config.CheckSocketPath(path); err != nil {
		return "", err
	}
	if usesNBD {
		return libvirt.FormatNBDDisk(settings.NBDVolumeSocketPath(volume.QualifiedName), volume.QualifiedName, target)
	}
	return libvirt.FormatDisk(path, target)
}

func addIfNotExistsFlag(cmd *cobra.Command, spec *admin.VolumeSpec) {
	cmd.Flags().BoolVar(&spec.IfNotExists, "if-not-exists", false, "succeed if this volume exists already, and keep its content")
}

func addSparseFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("sparse", false, "allocate space as guests write, instead of filling the volume with zeros now")
}

func getProvisioning(cmd *cobra.Command) admin.Provisioning {
	if isSparse, _ := cmd.Flags().GetBool("sparse"); isSparse {
		return admin.Sparse
	}
	return admin.Thick
}

func addPathFlags(cmd *cobra.Command, spec *admin.VolumeSpec, usageFormat string) {
	for _, node := range []block.NodeID{block.NodeA, block.NodeB} {
		cmd.Flags().StringVar(&spec.Paths[node], "path-"+node.String(), "", fmt.Sprintf(usageFormat, node)+" (default: volumes/NAME.img in its data directory)")
	}
}

func listVolumes(status admin.Status) []listedVolume {
	volumes := []listedVolume{}
	for _, volume := range status.Volumes {
		state := volumeReady
		if volume.IsImporting {
			state = volumeImporting
		} else if volume.ReadySize < volume.Size {
			state = volumeInitializing
		}
		volumes = append(volumes, listedVolume{volume, state})
	}
	return volumes
}

func (n localNode) findVolume(ctx context.Context, name string) (listedVolume, error) {
	status, err := n.readStatus(ctx)
	volumes := listVolumes(status)
	if index := slices.IndexFunc(volumes, func(volume listedVolume) bool { return volume.Name == name }); index >= 0 {
		return volumes[index], nil
	}
	return listedVolume{}, cmp.Or(err, fmt.Errorf("volume %q does not exist", name))
}

// printVolume follows a change that has taken effect, so it ignores the cancellation of cmd.
func printVolume(cmd *cobra.Command, node localNode, name string) error {
	volume, err := node.findVolume(context.WithoutCancel(cmd.Context()), name)
	if err != nil {
		return fmt.Errorf("%s succeeded, but reading the status failed: %w", cmd.Name(), err)
	}
	return printResult(cmd, volume, "Volume %s is %s: %s, %s.", volume.Name, volume.State, formatBytes(volume.Size), volume.Provisioning)
}

func completeVolumeName(cmd *cobra.Command, arguments []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	if node, err := loadLocalNode(cmd); err == nil && len(arguments) == 0 {
		status, _ := node.readStatus(cmd.Context()) // A node that is down offers no names.
		for _, volume := range status.Volumes {
			names = append(names, volume.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

func newVolumeAttachCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "attach NAME", Short: "Print a writable NBD URI for a client behind a proxy",
		Long: "Print a writable NBD URI for a client behind a proxy. Earlier URIs of the volume\nstop working, and its NBD tools become read-only.",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		exportName, err := node.AttachVolume(cmd.Context(), arguments[0])
		if err != nil {
			return err
		}
		uri := formatNBDURI(node.config, exportName)
		return printResult(cmd, map[string]string{"uri": uri, "export_name": exportName}, "%s", uri)
	})
}

func newVolumeAllowRestoreCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "allow-restore NAME...", Short: "Admit a VM that was saved without the dbus-vmstate object",
		Long: "Admit a VM that was saved without the dbus-vmstate object. Name all its volumes, and\n" +
			"restore it next. If a volume was written since the save, the guest will corrupt it.",
		Args: cobra.MinimumNArgs(1), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, names []string) error {
		for _, name := range names {
			if err := node.AllowRestore(cmd.Context(), name); err != nil {
				return err
			}
		}
		return printResult(cmd, map[string][]string{"volumes": names},
			"The next client of %s may be a restored VM without save IDs.", strings.Join(names, ", "))
	})
}
