package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"syscall"
)

// freezeScript keeps the domain $1 frozen from the end of its output to the end of its input, for at most a minute.
// So it thaws the guest even if its parent is killed. A freeze that has failed may still have frozen some file systems.
const freezeScript = `
trap '' HUP INT PIPE TERM
timeout 60 virsh domfsfreeze --domain "$1" >&2
status=$?
exec >/dev/null
read -r -t 60
(($? == 1)) || status=1
for _ in 1 2 3; do
	output=$(LC_ALL=C timeout 60 virsh domfsthaw --domain "$1" 2>&1) && break
done
echo "$output" >&2
exit "$status"`

// thawPattern matches no thaw of a guest that something else has thawed or rebooted.
var thawPattern = regexp.MustCompile(`Thawed [1-9]`)

// runFrozen calls run in any case. It returns nil if the file systems of the libvirt domain were frozen meanwhile.
func runFrozen(domain string, run func()) error {
	var messages bytes.Buffer
	helper := exec.Command("bash", "-c", freezeScript, "twindisk-freeze", domain)
	helper.Stderr, helper.SysProcAttr = &messages, &syscall.SysProcAttr{Setsid: true}
	input, inputErr := helper.StdinPipe()
	output, outputErr := helper.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr, helper.Start()); err != nil {
		run()
		return err
	}
	_, _ = io.Copy(io.Discard, output) // Wait reports a failure.
	run()
	input.Close()
	if err := helper.Wait(); err != nil || !thawPattern.Match(messages.Bytes()) {
		return fmt.Errorf("virsh printed %.400q", bytes.Join(bytes.Fields(messages.Bytes()), []byte(" ")))
	}
	return nil
}
