package hooks

import (
	"os"
	"os/exec"
	"strings"
)

const oomScorePath = "/proc/self/oom_score_adj"

// hasOOMProtection reports that the kernel spares this process, and would spare the VMs that its hooks start.
func hasOOMProtection() bool {
	adjustment, _ := os.ReadFile(oomScorePath) // Without the file there is no protection.
	return strings.HasPrefix(string(adjustment), "-")
}

// resetOOMScore makes command run with an OOM score adjustment of 0. Go runs no code between fork and exec, so a shell does it.
func resetOOMScore(command *exec.Cmd) {
	path, err := exec.LookPath(command.Path)
	if err != nil {
		return // Running the command reports it.
	}
	command.Args = append([]string{"sh", "-c", "echo 0 >" + oomScorePath + `; exec "$@"`, "sh", path}, command.Args[1:]...)
	command.Path = "/bin/sh"
}
