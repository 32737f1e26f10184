package node

import (
	"context"
	"os"
	"syscall"

	"twindisk/internal/base/task"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/vmstate"
)

// listenForVMState gives the socket the group of the vhost-user directory.
func (f *frontend) listenForVMState() (err error) {
	path := f.config.VMStateSocketPath()
	if f.vmState, err = vmstate.Listen(path, vmStateHandler{&f.tokens}, f.connections, f.logger); err != nil {
		return err
	}
	info, err := os.Stat(f.config.VhostDirectory())
	if err == nil {
		err = os.Chown(path, -1, int(info.Sys().(*syscall.Stat_t).Gid))
	}
	if err != nil {
		f.logger.Warn("cannot give the vmstate socket the group of the vhost-user directory", "error", err)
	}
	return nil
}

// vmStateHandler implements vmstate.Handler. A process can affect only the volumes that it has opened.
type vmStateHandler struct{ *tokens }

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
	return h.run(ctx, func(t *task.Task) error { return h.registry.Load(t, identity, payload) })
}
