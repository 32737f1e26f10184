package attachment

import "slices"

// The record describes one VM. Of several that share a read-only volume, any may have no other volume,
// and the first that starts again replaces the record's. So each of them expects its restart in the list of users.

// setSharingVMsExpectRestart is SetExpectsRestart for the attached VMs that have a name and share the volume.
func (r *Registry) setSharingVMsExpectRestart() {
	hasChanged := false
	for index, u := range r.users {
		if u.IsSharing && u.Name != "" && !u.HasDetached && u.IsRunning() && !u.isExiting() {
			r.users[index].ExpectsRestart, hasChanged = true, true
		}
	}
	if hasChanged {
		r.storeUsers()
	}
}

// cancelSharingVMRestarts ends the expectation of each user that matches.
func (r *Registry) cancelSharingVMRestarts(matches func(user) bool) {
	previous := slices.Clone(r.users)
	for index, u := range r.users {
		r.users[index].ExpectsRestart = u.ExpectsRestart && !matches(u)
	}
	if !slices.Equal(r.users, previous) {
		r.storeUsers()
	}
}

func matchAnyUser(user) bool { return true }

// ListRestartingVMs returns the VMs that share the volume and expect a restart. Only Process, Name, ExpectsRestart and HasExited are set.
func (r *Registry) ListRestartingVMs() (states []VMState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, u := range r.users {
		if u.ExpectsRestart {
			states = append(states, VMState{Process: u.Process, Name: u.Name, ExpectsRestart: true, HasExited: !u.IsRunning()})
		}
	}
	return states
}
