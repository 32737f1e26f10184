package attachment

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// This file records which VMs an operator's command stops. The command writes a file beside each record, so it needs no daemon.

const stopRequestSuffix = ".stop"

// stopRequest makes VM count as powered off, even if it is killed.
type stopRequest struct {
	VM Process `json:"vm"`
	// Command limits the request to the life of that process. It is nil once VM has exited.
	Command *Process `json:"command"`
}

func (request stopRequest) write(path string) error {
	content, err := json.Marshal(request)
	if err != nil {
		return err
	}
	// The command may run as root, and the daemon as another user.
	return renameio.WriteFile(path, content, 0o644, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o644))
}

// Stop holds the VM of each request that this process has made, by the request's path.
type Stop map[string]Process

// BeginStop says that this process is about to stop all running VMs. The caller must call Finish, also after an error.
func BeginStop(volatileDirectory string) (stop Stop, err error) {
	stop, command := Stop{}, IdentifyClient(os.Getpid()).Process
	for name, loaded := range readRecords(volatileDirectory) {
		if loaded.VM.IsRunning() {
			path := filepath.Join(volatileDirectory, name+stopRequestSuffix)
			stop[path] = loaded.VM.Process
			err = errors.Join(err, stopRequest{VM: loaded.VM.Process, Command: &command}.write(path))
		}
	}
	return stop, err
}

// Finish makes the requests for the VMs that have exited, or are exiting, permanent. The others end with this process.
func (stop Stop) Finish() (err error) {
	for path, vm := range stop {
		if vm.isExiting() || !vm.IsRunning() {
			err = errors.Join(err, stopRequest{VM: vm}.write(path))
		}
	}
	return err
}

// isStopRequested reports that an operator is stopping the latest VM, or has stopped it.
func (r *Registry) isStopRequested() bool {
	var request stopRequest
	content, err := os.ReadFile(filepath.Join(r.options.VolatileDirectory, r.options.Name+stopRequestSuffix))
	return err == nil && json.Unmarshal(content, &request) == nil && request.VM == r.record.VM.Process && (request.Command == nil || request.Command.IsRunning())
}
