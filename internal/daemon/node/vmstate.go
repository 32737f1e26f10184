package node

import (
	"context"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/vmstate"
)

// resumeDelay keeps on_check out of a migration's pause.
const resumeDelay = 250 * time.Millisecond

// listenForVMState gives the socket the group of the vhost-user directory.
func (f *frontend) listenForVMState() (err error) {
	path := f.config.VMStateSocketPath()
	if f.vmState, err = vmstate.Listen(path, vmStateHandler{&f.tokens, f.vms.hooks}, f.connections, f.logger); err != nil {
		return err
	}
	if err := shareSockets(f.config, path); err != nil {
		f.logger.Warn("cannot give the vmstate socket the group of the vhost-user directory", "error", err)
	}
	return nil
}

// vmStateHandler implements vmstate.Handler. A process can affect only the volumes that it has opened.
type vmStateHandler struct {
	*tokens
	hooks *hooks.Runner
}

func identifyVM(pid int) holder.Identity {
	client := attachment.IdentifyClient(pid)
	client.AssumeHypervisor()
	return identifyVhostClient(client)
}

func (vmStateHandler) Connect(context.Context, int) error { return nil }
func (vmStateHandler) Disconnect(int)                     {}

func (h vmStateHandler) PrepareTransfer(ctx context.Context, pid int) error {
	process := identifyVM(pid).Process
	return h.run(ctx, func(t *task.Task) error { return h.registry.PrepareTransfer(t, process) })
}

func (h vmStateHandler) Save(ctx context.Context, pid int) ([]byte, error) {
	process := identifyVM(pid).Process
	return runForResult(ctx, h.pair, func(*task.Task) ([]byte, error) { return h.registry.Save(process) })
}

func (h vmStateHandler) Load(ctx context.Context, pid int, payload []byte) error {
	identity := identifyVM(pid)
	time.AfterFunc(resumeDelay, h.hooks.RequestChecks)
	return h.run(ctx, func(t *task.Task) error { return h.registry.Load(t, identity, payload) })
}
