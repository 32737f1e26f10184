package node

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/control/export"
	"twindisk/internal/control/pair"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/forward"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/token"
)

// routerPoolSize serves the requests that are in flight at a role change. No client outlives that, so none follows.
const routerPoolSize = 8 << 20

// tokens gives the front ends' goroutines access to the tokens, which belong to the control loop.
type tokens struct {
	pair     *pair.Pair
	endpoint *forward.Endpoint
	registry *holder.Registry
	host     processHost
	volumes  map[uint64]routedVolume
}

type routedVolume struct {
	name   string
	loop   *task.Scheduler
	router *forward.Router
	gate   *token.Gate
}

// newPair returns the pair of options, which shares its network and its control loop with the tokens.
func (k *tokens) newPair(options pair.Options, volatileDirectory string) (*pair.Pair, error) {
	pool, err := bufferpool.New(routerPoolSize)
	if err != nil {
		return nil, err
	}
	scheduler := task.NewScheduler(options.Executor)
	k.volumes, k.host = map[uint64]routedVolume{}, newProcessHost()
	k.endpoint = forward.NewEndpoint(forward.Options{
		Options: token.Options{
			Self: options.Self, Scheduler: scheduler, TakeoverTimeout: options.TakeoverTimeout, Logger: options.Logger,
			IsServing: func() bool { return k.pair.IsServing() }, ClientsFollowRole: true,
		},
		NewExecutor: options.NewExecutor, Network: options.Network, Pool: pool, PeerTimeout: options.PeerTimeout,
		AreGuestsSuspended: func() bool { return false },
	})
	k.registry, err = holder.Open(holder.Options{
		Scheduler: scheduler, Primary: k.endpoint, Host: k.host, Volatile: options.Volatile, Random: rand.Reader,
		PeerTimeout: options.PeerTimeout, IOHoldTimeout: options.IOHoldTimeout, CheckInterval: time.Minute,
		Logger: options.Logger,
	})
	if err != nil {
		return nil, err
	}
	if k.registry.IsNew() {
		k.registry.ImportVMs(listStartedVMs(volatileDirectory))
	}
	options.Network, options.OnPeerContact = k.endpoint.WrapNetwork(), k.endpoint.RecordPeerContact
	options.BeginContentChange = k.beginContentChange
	k.pair = pair.New(options)
	scheduler.Post(func() { holder.StartSupervisor(k.registry) })
	return k.pair, nil
}

// listStartedVMs returns the running hypervisors that have used a disk, by the records of package attachment.
func listStartedVMs(volatileDirectory string) (vms []holder.Identity) {
	recorded := attachment.ListProcesses(volatileDirectory)
	pids := slices.Concat(recorded.Started, recorded.StartedVhost, recorded.Detached)
	slices.Sort(pids)
	for _, pid := range slices.Compact(pids) {
		if identity := identifyVM(pid); identity.Kind == holder.VM {
			vms = append(vms, identity)
		}
	}
	return vms
}

// refreshProcesses makes the volume's clients count as exited no later than in package attachment.
// That reads the state of the main thread, while a pidfd waits for all threads.
func (k *tokens) refreshProcesses(volumeID uint64) {
	for _, process := range k.registry.ListProcesses(volumeID) {
		k.host.closePIDFD(process)
	}
}

// run returns the error of ctx if that ends before body, which then runs on.
func (k *tokens) run(ctx context.Context, body func(t *task.Task) error) error {
	_, err := runForResult(ctx, k.pair, func(t *task.Task) (struct{}, error) { return struct{}{}, body(t) })
	return err
}

func (k *tokens) call(body func(t *task.Task)) {
	_ = k.run(context.Background(), func(t *task.Task) error {
		body(t)
		return nil
	})
}

func (k *tokens) addVolume(volume export.Volume) (router *forward.Router) {
	k.call(func(*task.Task) {
		routed, isKnown := k.volumes[volume.ID]
		if !isKnown {
			routed = routedVolume{name: volume.Name, loop: k.pair.AcquireVolumeLoop(volume.ID)}
			routed.router, routed.gate = k.endpoint.AddVolume(volume.ID, routed.loop)
			k.volumes[volume.ID] = routed
		}
		router = routed.router
	})
	router.SetSize(volume.Size)
	return router
}

// setExports also forgets the other volumes, whose servers are closed.
func (k *tokens) setExports(exports []forward.Export) {
	k.call(func(t *task.Task) {
		k.endpoint.SetExports(t, exports)
		for id := range k.volumes {
			if !slices.ContainsFunc(exports, func(exported forward.Export) bool { return exported.ID == id }) {
				k.endpoint.RemoveVolume(id)
				k.pair.ReleaseVolumeLoop(id)
				delete(k.volumes, id)
			}
		}
	})
}

// demote keeps the clients' tokens unless isSecondary, so that the next daemon can serve them.
func (k *tokens) demote(isSecondary bool) {
	k.call(func(t *task.Task) {
		if isSecondary {
			k.registry.FenceClients()
		}
		k.endpoint.Demote(t)
	})
}

// beginContentChange implements pair.Options.BeginContentChange.
func (k *tokens) beginContentChange(t *task.Task, name string) (end func(), err error) {
	var selected, begun []routedVolume
	for _, routed := range k.volumes {
		if name == "" || routed.name == name {
			selected = append(selected, routed)
		}
	}
	end = func() {
		for _, routed := range begun {
			routed.loop.Post(routed.gate.RecordCompletion)
		}
	}
	for _, routed := range selected {
		if err := t.Call(routed.loop, routed.gate.BeginChange); err != nil {
			end()
			return nil, err
		}
		begun = append(begun, routed)
	}
	return end, nil
}
