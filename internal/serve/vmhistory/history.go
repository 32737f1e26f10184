// Package vmhistory records what each VM's process has done with the node's volumes since the boot.
//
// It serves the hooks' variables and the check of a client's user. It never decides who may write.
package vmhistory

import (
	"cmp"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"twindisk/internal/serve/attachment"
)

const (
	// maxExitedCount bounds the processes that have exited. The oldest go first.
	maxExitedCount = 1024
	// restartTimeout is how long a VM that powers off is taken to obey the power button of a switchover.
	restartTimeout = 10 * time.Minute
)

// Access is how a process has opened a volume.
type Access string

// The values of Access.
const (
	VhostUser Access = "vhost-user"
	NBDWriter Access = "nbd-writer"
	NBDReader Access = "nbd-reader"
)

type disk struct {
	Access Access `json:"access"`
	// OpenTime is in Unix nanoseconds. A reconnection does not change it.
	OpenTime   int64 `json:"open_time"`
	HasStarted bool  `json:"has_started,omitzero"`
	// IsRunning means that the disk has been started and not stopped. QEMU stops it before an orderly exit.
	IsRunning bool `json:"is_running,omitzero"`
	IsClosed  bool `json:"is_closed,omitzero"`

	connectionCount int
}

// getStoredFields returns the zero value for a nil d.
func (d *disk) getStoredFields() (stored disk) {
	if d != nil {
		stored = *d
		stored.connectionCount = 0
	}
	return stored
}

type vm struct {
	attachment.Process
	Name         string `json:"name,omitzero"`
	IsHypervisor bool   `json:"is_hypervisor,omitzero"`
	// Term is the node's promotion term in which the process may write, or 0 on the secondary.
	// A reconnection does not change it, because that is admitted before the primary has checked its token.
	Term uint64 `json:"term"`
	// Disks is keyed by the volume's qualified name.
	Disks map[string]*disk `json:"disks"`
	// RestartDeadline is not zero if the node has asked the VM to stop for a switchover.
	RestartDeadline time.Time `json:"restart_deadline,omitzero"`
}

func (v *vm) hasDisk(matches func(*disk) bool) bool {
	for _, d := range v.Disks {
		if matches(d) {
			return true
		}
	}
	return false
}

// History is safe for any goroutine.
type History struct {
	path   string
	logger *slog.Logger

	// storeMutex is held during a write of the file, and guards storedChangeCount. It is locked before mutex.
	storeMutex        sync.Mutex
	storedChangeCount uint64

	mutex       sync.Mutex
	changeCount uint64
	term        uint64
	// vms has at most one exited process of each name, and none beside a later process of that name.
	vms []*vm
}

// Open returns the history in the directory of a store.RunDirectory. It needs no daemon, and stores nothing.
func Open(volatileDirectory string, logger *slog.Logger) *History {
	h := &History{path: filepath.Join(volatileDirectory, formatFileName()), logger: logger}
	if !readJSON(h.path, &h.vms) {
		h.vms = importRecords(volatileDirectory)
	}
	h.vms = slices.DeleteFunc(h.vms, func(v *vm) bool {
		return v == nil || v.Disks == nil || v.hasDisk(func(d *disk) bool { return d == nil })
	})
	return h
}

// formatFileName names the boot, because the directory may outlast that.
func formatFileName() string {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // The daemon does not start without it.
	return "vm-history-" + strings.TrimSpace(string(bootID)) + ".json"
}

func readJSON(path string, value any) (isValid bool) {
	content, err := os.ReadFile(path)
	return err == nil && json.Unmarshal(content, value) == nil
}

// Store keeps what Open has imported from the files of release 0.4.0, which the daemon then removes.
func (h *History) Store() { h.update(func() {}) }

// update stores the result of change. It needs no sync, since no process outlives the boot.
func (h *History) update(change func()) {
	h.updateIfChanged(func() bool { change(); return true })
}

// updateIfChanged returns once the file has the result of change, and all earlier ones. Concurrent calls share a write.
func (h *History) updateIfChanged(change func() (hasChanged bool)) {
	h.mutex.Lock()
	if change() {
		h.changeCount++
	}
	requiredCount := h.changeCount
	h.mutex.Unlock()

	h.storeMutex.Lock()
	defer h.storeMutex.Unlock()
	if h.storedChangeCount >= requiredCount {
		return
	}
	h.mutex.Lock()
	content, err := json.Marshal(h.vms)
	encodedCount := h.changeCount
	h.mutex.Unlock()
	if err == nil {
		err = replaceFile(h.path, content)
	}
	if err != nil {
		h.logger.Warn("cannot store the list of VM processes", "error", err)
		return
	}
	h.storedChangeCount = encodedCount
}

// replaceFile makes the file readable for all, because a command may run as root and the daemon as another user.
func replaceFile(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err = errors.Join(err, file.Chmod(0o644), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// SetTerm precedes the first client of each promotion. term is 0 while the node is not the primary.
// keepsVMs means that the running VMs follow the node into that term.
func (h *History) SetTerm(term uint64, keepsVMs bool) {
	h.update(func() {
		h.term = term
		for _, v := range h.vms {
			if keepsVMs && v.IsRunning() {
				v.Term = term
			}
		}
	})
}

func (h *History) findVM(process attachment.Process) *vm {
	if index := slices.IndexFunc(h.vms, func(v *vm) bool { return v.Process == process }); index >= 0 {
		return h.vms[index]
	}
	return nil
}

// addVM forgets the exited processes that client replaces: those of its name, and unnamed ones of volume.
func (h *History) addVM(client attachment.Client, volume string) *vm {
	excessCount := len(h.vms) - maxExitedCount
	h.vms = slices.DeleteFunc(h.vms, func(v *vm) bool {
		excessCount--
		isReplaced := v.Name == client.VMName && v.Name != "" || v.Name == "" && v.Disks[volume] != nil
		return (isReplaced || excessCount >= 0) && !v.IsRunning()
	})
	added := &vm{Process: client.Process, Name: client.VMName, IsHypervisor: client.IsHypervisor, Disks: map[string]*disk{}}
	h.vms = append(h.vms, added)
	return added
}

// Connection is one admitted connection of a process to a volume. A nil one records nothing.
type Connection struct {
	history *History
	disk    *disk
}

// Connect records that client has opened volume, which is a qualified name. It returns nil for a tool.
func (h *History) Connect(client attachment.Client, volume string, access Access) (c *Connection) {
	if client.PID == 0 || !client.IsHypervisor && (access != VhostUser || client.Reconnects) {
		return nil
	}
	h.updateIfChanged(func() bool {
		v := h.findVM(client.Process)
		if v == nil {
			v = h.addVM(client, volume)
		}
		d := v.Disks[volume]
		previous, previousTerm := d.getStoredFields(), v.Term
		if d == nil || d.IsClosed {
			// The disk of a VM that arrives paused starts only when that continues.
			d = &disk{OpenTime: time.Now().UnixNano(), HasStarted: previous.HasStarted || client.IsIncoming}
		}
		if access != VhostUser {
			d.HasStarted, d.IsRunning = true, true
		}
		d.connectionCount++
		v.Term, v.Disks[volume], d.Access, c = cmp.Or(v.Term, h.term), d, access, &Connection{h, d}
		return d.getStoredFields() != previous || v.Term != previousTerm
	})
	return c
}

// SetRunning records that the VM has started or stopped a vhost-user queue. It stops all queues together.
func (c *Connection) SetRunning(isRunning bool) {
	if c == nil {
		return
	}
	c.history.updateIfChanged(func() bool {
		if c.disk.IsRunning == isRunning {
			return false
		}
		c.disk.IsRunning, c.disk.HasStarted = isRunning, true
		return true
	})
}

// Close takes whether the client has ended the connection by itself, and so does not reconnect.
func (c *Connection) Close(hasDetached bool) {
	if c == nil {
		return
	}
	c.history.updateIfChanged(func() bool {
		d, previous := c.disk, c.disk.getStoredFields()
		d.connectionCount--
		d.IsClosed = hasDetached && d.connectionCount == 0
		// A vhost-user socket also closes at a crash.
		d.IsRunning = d.IsRunning && (!d.IsClosed || d.Access == VhostUser)
		return d.getStoredFields() != previous
	})
}

// ExpectRestart says that the node is about to stop the running VMs, which must then start again.
func (h *History) ExpectRestart() {
	h.update(func() {
		for _, v := range h.vms {
			if v.IsRunning() {
				v.RestartDeadline = time.Now().Add(restartTimeout)
			}
		}
	})
}

// RecordStop precedes and follows an operator's stop of all VMs. None must start again, and none that has exited counts as crashed.
func (h *History) RecordStop() {
	h.update(func() {
		for _, v := range h.vms {
			v.RestartDeadline = time.Time{}
			for _, d := range v.Disks {
				d.IsRunning = d.IsRunning && v.IsRunning()
			}
		}
	})
}
