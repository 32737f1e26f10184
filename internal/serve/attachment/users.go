package attachment

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// This file records what each hypervisor has done with a volume. Unlike the record, it includes readers, and an entry
// outlasts its generation, its term and the volume. It serves only the hooks, and never decides who may write.

const usersSuffix = ".users"

// user is a hypervisor that has opened the volume.
type user struct {
	Process
	// Name is the VMName of the Client.
	Name string `json:"name,omitzero"`
	// ExpectsRestart means that the node has asked the VM to stop for a switchover while it IsSharing.
	ExpectsRestart bool `json:"expects_restart,omitzero"`
	// HasDetached means that the process has closed its last connection by request.
	HasDetached bool `json:"has_detached,omitzero"`
	// IsReader means that its latest connection was admitted as read-only.
	IsReader bool `json:"is_reader,omitzero"`
	// AttachTime is when the process opened the volume after it had no connection, in Unix nanoseconds.
	AttachTime int64 `json:"attach_time,omitzero"`
	// IsSharing means that the volume has had a reader while this process had it.
	IsSharing bool `json:"is_sharing,omitzero"`
	// HasStartedVhost means that the process has started a vhost-user queue.
	HasStartedVhost bool `json:"has_started_vhost,omitzero"`
}

func (r *Registry) getUsersPath() string {
	return filepath.Join(r.options.VolatileDirectory, r.options.Name+usersSuffix)
}

// readUsers returns nil for a missing or invalid file.
func readUsers(path string) (users []user) {
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &users) != nil {
		return nil
	}
	return users
}

// listRunningUsers returns the running users of each volume, by its name.
func listRunningUsers(volatileDirectory string) map[string][]user {
	users := map[string][]user{}
	entries, _ := os.ReadDir(volatileDirectory) // It is missing until the node has started.
	for _, entry := range entries {
		if name, hasSuffix := strings.CutSuffix(entry.Name(), usersSuffix); hasSuffix {
			users[name] = slices.DeleteFunc(readUsers(filepath.Join(volatileDirectory, entry.Name())), func(u user) bool { return !u.IsRunning() })
		}
	}
	return users
}

// updateUser applies change to the entry of client, if that is a hypervisor.
func (r *Registry) updateUser(client Client, change func(*user)) {
	if !client.IsHypervisor {
		return
	}
	previous := slices.Clone(r.users)
	index := slices.IndexFunc(r.users, func(u user) bool { return u.Process == client.Process })
	if index < 0 {
		r.users = slices.DeleteFunc(r.users, func(u user) bool { return !u.IsRunning() && !u.ExpectsRestart && !r.isSharingVMUnreplaced(u) })
		index, r.users = len(r.users), append(r.users, user{Process: client.Process})
	}
	change(&r.users[index])
	if changed := r.users[index]; changed.IsReader && !changed.HasDetached {
		for index, other := range r.users {
			r.users[index].IsSharing = other.IsSharing || !other.HasDetached && other.IsRunning()
		}
	}
	if !slices.Equal(r.users, previous) {
		r.storeUsers()
	}
}

// isSharingVMUnreplaced reports that u has shared the volume, and is still the latest VM of some volume.
func (r *Registry) isSharingVMUnreplaced(u user) bool {
	if u.IsSharing {
		for _, loaded := range readRecords(r.options.VolatileDirectory) {
			if loaded.VM.Process == u.Process {
				return true
			}
		}
	}
	return false
}

func (r *Registry) removeExitedUsers() {
	count := len(r.users)
	if r.users = slices.DeleteFunc(r.users, func(u user) bool { return !u.IsRunning() }); len(r.users) < count {
		r.storeUsers()
	}
}

func (r *Registry) storeUsers() {
	if r.options.VolatileDirectory == "" {
		return
	}
	path := r.getUsersPath()
	if len(r.users) > 0 {
		content, err := json.Marshal(r.users)
		if err = errors.Join(err, os.WriteFile(path+".new", content, 0o644)); err == nil { // It needs no sync, since no process outlives the boot.
			err = os.Rename(path+".new", path)
		}
		if err == nil {
			return
		}
		r.options.Logger.Warn("cannot store the list of the volume's VM processes", "error", err)
	}
	_ = os.Remove(path) // An outdated list could show a disk as unplugged.
}

// importOwner lists the owner of a record of format 3, which has no users.
func (r *Registry) importOwner() {
	if current := r.record.Owner; len(r.users) == 0 && current != nil && current.IsRunning() {
		r.updateUser(Client{Process: current.Process, IsHypervisor: current.IsHypervisor}, func(u *user) { u.HasDetached = current.HasDetached })
	}
}

// recordAttachment follows the admission of a connection.
func (r *Registry) recordAttachment(client Client, isReader bool) {
	r.cancelSharingVMRestarts(func(u user) bool { return u.Name == client.VMName && u.Process != client.Process })
	r.updateUser(client, func(u *user) {
		if u.HasDetached || u.AttachTime == 0 {
			u.AttachTime = time.Now().UnixNano()
		}
		u.Name, u.HasDetached, u.IsReader = client.VMName, false, isReader
	})
}

// recordDetachment follows the end of a connection by request.
func (r *Registry) recordDetachment(client Client) {
	for other := range r.sessions {
		if other.client.Process == client.Process {
			return
		}
	}
	r.updateUser(client, func(u *user) { u.HasDetached = true })
}
