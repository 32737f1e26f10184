// Package attachment identifies the process at the other end of a connection, and the volume that it names.
// Package holder decides what that client may do.
package attachment

import (
	"errors"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var (
	hypervisorPattern = regexp.MustCompile(`^(qemu-system-|qemu-kvm|qemu-storage-d|kvm$|cloud-hyperviso|crosvm|firecracker)`)
	// Every program that is built on QEMU's block layer reconnects to an NBD server, and repeats its requests.
	reconnectingPattern = regexp.MustCompile(`^qemu-`)
	// These tools of libnbd negotiate as QEMU does, but neither reconnect nor forward.
	libnbdToolPattern   = regexp.MustCompile(`^nbd(copy|dump|info)$`)
	formatDriverPattern = regexp.MustCompile(`(^|(^|[{,. ])"?(driver|format)"?[=:] ?"?)(luks|qcow2)($|[,"])`)
	pidfileNamePattern  = regexp.MustCompile(`/vms/([^/]+)\.pid$`)
	domainNamePattern   = regexp.MustCompile(`^guest=((?:[^,]|,,)+)`)
)

// Process identifies a process within one boot.
type Process struct {
	// PID is 0 for a process outside the daemon's PID namespace.
	PID int `json:"pid"`
	// StartTime is in clock ticks since the boot, or 0 if /proc hides the process.
	StartTime uint64 `json:"start"`
}

// IsRunning is true if that cannot be decided.
func (p Process) IsRunning() bool {
	if p.PID == 0 || errors.Is(unix.Kill(p.PID, 0), unix.ESRCH) {
		return false
	}
	process, err := procfs.NewProc(p.PID)
	if err != nil {
		return true
	}
	status, err := process.Stat()
	return err != nil || status.State != "Z" && (p.StartTime == 0 || status.Starttime == p.StartTime)
}

// Client is the process at the other end of a connection.
type Client struct {
	Process
	// IsHypervisor means that the program runs or serves a VM.
	IsHypervisor bool
	// IsLibvirtDomain means that the program has the argument with which libvirt names its QEMU.
	IsLibvirtDomain bool
	// VMName is the name by which the shipped hooks know the process, or empty.
	VMName string
	// Reconnects means that the program may reconnect without telling its user.
	Reconnects bool
	// UsesQualifiedName means that the client has named the volume by FormatQualifiedName.
	UsesQualifiedName bool
	// IsIncoming means that the program has QEMU's option to receive a saved state.
	IsIncoming bool
	// HasFormatDriver means that an argument selects QEMU's driver for LUKS or qcow2.
	HasFormatDriver bool
	// NeedsURI means that an NBD client negotiates as QEMU does, but that its process is hidden, or may be a proxy.
	NeedsURI bool

	isLibnbdTool bool
}

// IdentifyNBDClient is IdentifyClient for a client that has selected base:allocation if hasAllocationContext, as QEMU always does.
func IdentifyNBDClient(pid int, hasAllocationContext bool) Client {
	client := IdentifyClient(pid)
	client.NeedsURI = hasAllocationContext && (client.StartTime == 0 || !client.Reconnects && !client.isLibnbdTool)
	return client
}

// IdentifyClient classifies the process pid by the name of its program. A process that /proc hides may be QEMU.
func IdentifyClient(pid int) Client {
	client := Client{Process: Process{PID: pid}, Reconnects: pid != 0}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return client
	}
	status, err := process.Stat()
	if err != nil {
		return client
	}
	client.StartTime, client.Reconnects = status.Starttime, false
	// QEMU's -name option can change Comm, and only root can read the executable of another user.
	executable, _ := process.Executable()
	arguments, _ := process.CmdLine()
	client.IsLibvirtDomain = slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "guest=") })
	client.IsIncoming = slices.Contains(arguments, "-incoming") || slices.Contains(arguments, "--incoming")
	client.HasFormatDriver = slices.ContainsFunc(arguments, formatDriverPattern.MatchString)
	client.VMName = parseVMName(arguments)
	for _, path := range append([]string{status.Comm, executable}, arguments[:min(1, len(arguments))]...) {
		name := filepath.Base(path)
		client.IsHypervisor = client.IsHypervisor || hypervisorPattern.MatchString(name)
		client.Reconnects = client.Reconnects || client.IsHypervisor || reconnectingPattern.MatchString(name)
		client.isLibnbdTool = client.isLibnbdTool || libnbdToolPattern.MatchString(name)
	}
	return client
}

// parseVMName returns the name in the -pidfile argument of the hook qemu-vms, or else in the -name argument of libvirt.
func parseVMName(arguments []string) (name string) {
	const maxNameLength = 255
	for index := 1; index < len(arguments); index++ {
		option, value := arguments[index-1], arguments[index]
		if match := pidfileNamePattern.FindStringSubmatch(value); option == "-pidfile" && match != nil {
			name = match[1]
		} else if match := domainNamePattern.FindStringSubmatch(value); option == "-name" && match != nil && name == "" {
			name = strings.ReplaceAll(match[1], ",,", ",")
		}
	}
	if len(name) > maxNameLength || strings.ContainsAny(name, "/\n") || !utf8.ValidString(name) {
		return ""
	}
	return name
}

// AssumeHypervisor makes a process that /proc hides count as a hypervisor. It serves a client that behaves as QEMU does.
func (c *Client) AssumeHypervisor() {
	c.IsHypervisor = c.IsHypervisor || c.PID != 0 && c.StartTime == 0
}

// IsVM reports that an NBD client needs the volume for itself. Every vhost-user client does.
func (c Client) IsVM() bool { return c.IsHypervisor || c.UsesQualifiedName }
