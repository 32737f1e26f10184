package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"twindisk/internal/daemon/config"
	"twindisk/internal/serve/attachment"
)

var (
	reconnectDelayPattern = regexp.MustCompile(`reconnect-delay"?[=:] ?"?0*[1-9]`)
	libvirtNodePattern    = regexp.MustCompile(`"node-name":"(libvirt-[0-9]+)-storage"`)
)

// CheckRunningVMs names each VM to which a restart of the node may give I/O errors. It sees only the disks of a command line.
func CheckRunningVMs(settings *config.Node) error {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		arguments, _ := process.CmdLine() // The process may have ended.
		isUnprotected := func(argument string) bool { return lacksReconnectDelay(settings, process.PID, argument) }
		if !slices.ContainsFunc(arguments, isUnprotected) {
			continue
		}
		if client := attachment.IdentifyClient(process.PID); client.IsHypervisor {
			err = errors.Join(err, fmt.Errorf("the VM %q of process %d has an NBD disk without reconnect-delay, so a restart "+
				"of the node may give it I/O errors: shut it down first, or restart the node anyway", client.VMName, process.PID))
		}
	}
	return err
}

// lacksReconnectDelay reports that argument of the process pid is an NBD disk of this node whose requests fail when its connection closes.
func lacksReconnectDelay(settings *config.Node, pid int, argument string) bool {
	if !strings.Contains(strings.ReplaceAll(argument, ",,", ","), settings.NBDSocketPath()) || reconnectDelayPattern.MatchString(argument) {
		return false
	}
	match := libvirtNodePattern.FindStringSubmatch(argument)
	if match == nil {
		return true
	}
	// The hook libvirt-domains creates this marker once it has set the delay through QMP.
	pattern := fmt.Sprintf("reconnect-delays/%d-*/%s", pid, match[1])
	return !slices.ContainsFunc([]string{settings.RunDirectory, settings.HookServiceDirectory()}, func(directory string) bool {
		markers, _ := fs.Glob(os.DirFS(directory), pattern) // It fails only for an invalid pattern.
		return len(markers) > 0
	})
}
