package node

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/control/pair"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/forward"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/token"
)

// tokens gives the front ends' goroutines access to the tokens, which belong to the control loop.
type tokens struct {
	pair     *pair.Pair
	endpoint *forward.Endpoint
	registry *holder.Registry
	// supervisor is nil until the control loop has started it.
	supervisor *holder.Supervisor
	host       holderHost
	volumes    map[uint64]routedVolume
}

type routedVolume struct {
	name   string
	loop   *task.Scheduler
	router *forward.Router
	gate   *token.Gate
}

// newPair returns the pair of options, which shares its network and its control loop with the tokens.
func (f *frontend) newPair(options pair.Options, instances *forward.Instances) (*pair.Pair, error) {
	k := &f.tokens
	var pools [2]forward.Pools
	for index := range pools {
		copied := options
		if err := copied.CreatePools(int64(f.config.BufferPoolSize)); err != nil { // They take memory only as they are used.
			return nil, err
		}
		pools[index] = forward.Pools{Pool: copied.Pool, ReadPool: copied.ReadPool}
	}
	scheduler := task.NewScheduler(options.Executor)
	k.volumes, k.host = map[uint64]routedVolume{}, f.vms.newHolderHost()
	k.endpoint = forward.NewEndpoint(forward.Options{
		Options: token.Options{
			Self: options.Self, Scheduler: scheduler, TakeoverTimeout: options.TakeoverTimeout, Logger: options.Logger,
			IsServing: func() bool { return k.pair.IsServing() }, RunCommand: f.vms.handlePeerCommand,
			DoClientsFollowRole: f.vms.doVMsFollowRole,
		},
		NewExecutor: options.NewExecutor, Network: options.Network, Instances: instances,
		RouterPools: pools[0], ServerPools: pools[1], PeerTimeout: options.PeerTimeout,
		IOHoldTimeout: options.IOHoldTimeout, AreGuestsSuspended: f.vms.hooks.AreGuestsSuspended,
		OnAnnouncement: f.handleAnnouncement, OnLoadChange: f.polling.countBusyLane,
	})
	var err error
	k.registry, err = holder.Open(holder.Options{
		Scheduler: scheduler, Primary: k.endpoint, Host: k.host, Volatile: options.Volatile, Random: rand.Reader,
		PeerTimeout: options.PeerTimeout, IOHoldTimeout: options.IOHoldTimeout,
		Logger: options.Logger,
	})
	if err != nil {
		return nil, err
	}
	if k.registry.IsNew() {
		k.registry.ImportClients(listOldClients(f.config.VolatileDirectory()))
	}
	options.Network, options.OnPeerContact = k.endpoint.WrapNetwork(), k.endpoint.RecordPeerContact
	options.BeginContentChange, options.DescribeClients = f.beginContentChange, f.describeClients
	k.pair = pair.New(options)
	k.pair.HandleVMCommands(f.vms.handlePeerCommand)
	scheduler.Post(func() { k.supervisor = holder.StartSupervisor(k.registry) })
	return k.pair, nil
}

// describeClients runs on the control loop.
func (f *frontend) describeClients() pair.Clients {
	return pair.Clients{FollowRole: f.vms.doVMsFollowRole(), VMCount: f.tokens.registry.CountOwners(), HasSnapshot: len(f.snapshots.List()) > 0}
}

// listOldClients returns the running clients of release 0.4.0.
func listOldClients(volatileDirectory string) (imports []holder.Import) {
	for _, record := range attachment.ReadOldRecords(volatileDirectory) {
		add := func(process attachment.Process, access holder.Access, term uint64) {
			if !process.IsRunning() {
				return
			}
			client := attachment.IdentifyClient(process.PID)
			client.AssumeHypervisor()
			entry := holder.Import{Identity: identifyVhostClient(client), Term: term}
			entry.Target = holder.Target{VolumeID: record.VolumeID, Name: record.Name, Access: access}
			if entry.Target.IsExclusive = process == record.Owner.Process; term != 0 && !record.Owner.LacksStamp {
				entry.Stamp = record.GetStamp()
			}
			imports = append(imports, entry)
		}
		for _, process := range record.Writers {
			if process == record.Owner.Process && record.Owner.HasDetached {
				add(process, holder.OpenNBD, 0)
			} else {
				add(process, holder.OpenNBD, record.Generation.Term)
			}
		}
		if !record.Owner.UsesNBD && !record.Owner.HasDetached {
			add(record.Owner.Process, holder.BootVhost, record.Generation.Term)
		}
		for _, process := range record.Fenced {
			add(process, holder.OpenNBD, 0)
		}
		for _, process := range record.FencedVhost {
			add(process, holder.BootVhost, 0)
		}
	}
	return imports
}

// refreshProcesses makes the volume's clients count as exited once their main thread has. A pidfd waits for all threads.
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

func (k *tokens) addVolume(volume export.Description) (routed routedVolume) {
	k.call(func(*task.Task) {
		routed = routedVolume{name: volume.Name, loop: k.pair.AcquireVolumeLoop(volume.ID)}
		routed.router, routed.gate = k.endpoint.AddVolume(volume.ID, routed.loop)
		k.volumes[volume.ID] = routed
	})
	routed.router.SetSize(volume.Size)
	return routed
}

// removeVolume follows the close of the volume's server.
func (k *tokens) removeVolume(id uint64) {
	k.call(func(*task.Task) {
		k.endpoint.RemoveVolume(id)
		k.pair.ReleaseVolumeLoop(id)
		delete(k.volumes, id)
	})
}

func (k *tokens) setExports(exports []forward.Export, descriptions []export.Description) error {
	return k.run(context.Background(), func(t *task.Task) error {
		k.endpoint.SetExports(t, exports)
		return k.endpoint.Announce(descriptions)
	})
}

// findOwner returns the client of this node that has a volume for itself.
func (k *tokens) findOwner(volumeID uint64, name string) (owner holder.Identity, exists bool) {
	k.call(func(*task.Task) {
		k.refreshProcesses(volumeID)
		k.registry.RemoveExitedClients()
		owner, exists = k.registry.FindOwner(name)
	})
	return owner, exists
}

// checkUnused fails with admin.InUse if a client of either node uses the volume, and with token.ErrPeerUsageUnknown if
// one may. It runs on the control loop. server is nil for a volume without one, whose VM may outlast a daemon restart.
func (k *tokens) checkUnused(id uint64, name string, server *volumeServer) error {
	users := slices.DeleteFunc(k.registry.ListUsers(id), func(user holder.Identity) bool {
		return user.Process.PID != 0 && !attachment.Process(user.Process).IsRunning()
	})
	switch {
	case len(users) > 0 && users[0].Kind == holder.VM:
		return admin.Errorf(admin.InUse, "volume %s is attached to the VM of process %d: stop it first", name, users[0].Process.PID)
	case len(users) > 0 || server != nil && server.count > 0:
		return admin.Errorf(admin.InUse, "volume %s is attached: stop its VM or its NBD clients first", name)
	}
	switch err := k.endpoint.CheckUnusedByPeer(id); {
	case errors.Is(err, token.ErrUsedByPeer):
		return admin.Errorf(admin.InUse, "volume %s %w", name, err)
	case err != nil:
		return admin.Errorf(admin.Unavailable, "volume %s %w", name, err)
	}
	return nil
}

// changeRole ends this node's promotion, if it has one.
func (k *tokens) changeRole(set export.Set, fencesClients bool) {
	k.call(func(t *task.Task) {
		if set.IsSecondary && fencesClients {
			k.registry.FenceClients()
		}
		k.endpoint.Demote(t)
		if set.IsSecondary || set.PromotionTerm != 0 {
			k.registry.ResolveImports(set.PromotionTerm)
		}
	})
}

// beginContentChange implements pair.Options.BeginContentChange.
func (f *frontend) beginContentChange(t *task.Task, name string) (end func(), err error) {
	var selected, begun []routedVolume
	for _, routed := range f.tokens.volumes {
		if name == "" || routed.name == name {
			selected = append(selected, routed)
		}
	}
	endRepair := f.snapshots.BeginRepair(name)
	end = func() {
		endRepair()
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
