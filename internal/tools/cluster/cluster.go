// Package cluster runs a witness and pairs as background processes on one machine.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"twindisk/internal/base/block"
	"twindisk/internal/base/delay"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/tools/provision"
)

// startTimeout bounds each wait for a pair to be in sync.
const startTimeout = 2 * time.Minute

// The limits of Options.
const (
	maxPairs   = 1000
	maxVolumes = 1024
)

var bothNodes = []block.NodeID{block.NodeA, block.NodeB}

// Options describes a cluster. Nodes that exist already keep their configuration and volumes.
type Options struct {
	Directory string
	// Executable is the twindisk program; the default is the running one.
	Executable string
	// Pairs and WitnessMembers default to 1.
	Pairs, WitnessMembers int
	// Volumes is the number of sparse volumes per pair, and may be 0.
	Volumes    int
	VolumeSize int64
	Plaintext  bool
	VerifyRate int64
	// HasControlAPI gives each new node a control_address.
	HasControlAPI bool
	// Configure, if set, edits each new node's settings before they are written.
	Configure func(*config.Node)
}

// A pair whose volumes have less than smallPairBytes gets a smaller log, so that many such pairs fit on one machine.
const smallPairBytes, smallPairLogSize = 16 << 30, 8 << 20

// FormatPairName returns pair0, pair1, and so on.
func FormatPairName(index int) string { return fmt.Sprintf("pair%d", index) }

// FormatVolumeName returns vm00, vm01, and so on.
func FormatVolumeName(index int) string { return fmt.Sprintf("vm%02d", index) }

// NodeConfigPath returns the path of a node's node.toml.
func NodeConfigPath(directory string, pairIndex int, node block.NodeID) string {
	return provision.Fleet(directory).NodeConfigPath(FormatPairName(pairIndex), node)
}

// NodeDirectory returns the data and run directory of a node.
func NodeDirectory(directory string, pairIndex int, node block.NodeID) string {
	return filepath.Dir(NodeConfigPath(directory, pairIndex, node))
}

// WitnessConfigPath returns the path of a one-member witness's witness.toml.
func WitnessConfigPath(directory string) string {
	return provision.Fleet(directory).WitnessConfigPath("witness")
}

// Up creates or restarts a cluster, and returns once each pair has its volumes and
// is in sync with node a as primary. After an error no process is left running.
func Up(ctx context.Context, options Options) (err error) {
	if err := options.complete(); err != nil {
		return err
	}
	fleet := provision.Fleet(options.Directory)
	if err := createFiles(fleet, options); err != nil {
		return err
	}
	if err := Down(ctx, options.Directory); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, Down(context.WithoutCancel(ctx), options.Directory))
		}
	}()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, kind := range []struct {
		subcommand  string
		configPaths []string
	}{{"witness", listWitnessConfigs(fleet)}, {"node", listNodeConfigs(fleet)}} {
		for _, path := range kind.configPaths {
			process, err := startProcess(options.Executable, kind.subcommand, path)
			if err != nil {
				return err
			}
			go func() {
				<-process.Exited
				cancel(process.checkRunning())
			}()
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, pair := range fleet.ListPairs() {
		group.Go(func() error {
			if err := preparePair(groupCtx, fleet, pair, options); err != nil {
				return fmt.Errorf("%s: %w", pair, err)
			}
			return nil
		})
	}
	err = group.Wait()
	return cmp.Or(context.Cause(ctx), err)
}

// Down stops all nodes together, and then the witness. It keeps the files.
func Down(ctx context.Context, directory string) error {
	fleet := provision.Fleet(directory)
	if len(fleet.ListMembers()) == 0 {
		return fmt.Errorf("directory %q holds no cluster", directory)
	}
	err := stopProcesses(ctx, "node", listNodeConfigs(fleet))
	// One at a time: a leader waits for seconds to hand over to a member that is also stopping.
	for _, path := range listWitnessConfigs(fleet) {
		err = errors.Join(err, stopProcesses(ctx, "witness", []string{path}))
	}
	return err
}

func (o *Options) complete() (err error) {
	o.Pairs, o.WitnessMembers = cmp.Or(o.Pairs, 1), cmp.Or(o.WitnessMembers, 1)
	switch {
	case o.Directory == "":
		return errors.New("the cluster directory must not be empty")
	case o.Pairs < 1 || o.Pairs > maxPairs:
		return fmt.Errorf("the number of pairs must be 1 to %d, got %d", maxPairs, o.Pairs)
	case o.WitnessMembers != 1 && o.WitnessMembers != 3:
		return fmt.Errorf("the number of witness members must be 1 or 3, got %d", o.WitnessMembers)
	case o.Volumes < 0 || o.Volumes > maxVolumes:
		return fmt.Errorf("the number of volumes must be 0 to %d, got %d", maxVolumes, o.Volumes)
	case o.Volumes > 0 && (o.VolumeSize <= 0 || o.VolumeSize%4096 != 0):
		return fmt.Errorf("the volume size must be a positive multiple of 4096 bytes, got %d", o.VolumeSize)
	}
	if o.Directory, err = filepath.Abs(o.Directory); err != nil {
		return err
	}
	lastNode := config.Node{RunDirectory: NodeDirectory(o.Directory, o.Pairs-1, block.NodeB)}
	if err := config.CheckSocketPath(lastNode.VhostSocketPath(FormatVolumeName(max(o.Volumes-1, 0)))); err != nil {
		return fmt.Errorf("the cluster directory's path is too long: %w", err)
	}
	if o.Executable == "" {
		o.Executable, err = os.Executable()
	}
	return err
}

func createFiles(fleet provision.Fleet, options Options) error {
	addresses, err := ChooseAddresses(2*options.Pairs + options.WitnessMembers)
	if err != nil {
		return err
	}
	if len(fleet.ListMembers()) == 0 {
		witness := provision.WitnessOptions{Addresses: addresses[2*options.Pairs:], DataDirectory: ".", RunDirectory: "."}
		if err := fleet.CreateWitness(witness); err != nil {
			return err
		}
	}
	controlPortOffset := 0
	if options.HasControlAPI {
		controlPortOffset = 1 // ChooseAddresses has checked that port.
	}
	for index := range options.Pairs {
		if existing, err := config.LoadNode(NodeConfigPath(options.Directory, index, block.NodeB)); err == nil {
			if options.Plaintext && !existing.Plaintext || options.VerifyRate != 0 && options.VerifyRate != int64(existing.VerifyRate) {
				return fmt.Errorf("%s exists with another plaintext or verify_rate setting: edit its node.toml files, or use a new directory", existing.Pair)
			}
			continue
		}
		err := fleet.CreatePair(provision.PairOptions{
			ControlPortOffset: controlPortOffset,
			Name:              FormatPairName(index), Addresses: [2]string(addresses[2*index:]), DataDirectory: ".", RunDirectory: ".",
			Configure: func(node *config.Node) {
				node.Plaintext, node.VerifyRate = options.Plaintext, config.Size(options.VerifyRate)
				if int64(options.Volumes)*options.VolumeSize < smallPairBytes {
					node.LogSize = smallPairLogSize
				}
				if options.Configure != nil {
					options.Configure(node)
				}
			},
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func preparePair(ctx context.Context, fleet provision.Fleet, pair string, options Options) error {
	var nodes [2]admin.Service
	for _, node := range bothNodes {
		settings, err := config.LoadNode(fleet.NodeConfigPath(pair, node))
		if err != nil {
			return err
		}
		nodes[node] = rpc.NewClient(settings.ControlSocketPath()).Service
	}
	status, err := waitForSync(ctx, nodes)
	if err != nil {
		return err
	}
	if status.Role != admin.Primary {
		if err := promoteNodeA(ctx, nodes); err != nil {
			return fmt.Errorf("make node a the primary: %w", err)
		}
	}
	isComplete := map[string]bool{}
	for _, volume := range status.Volumes {
		isComplete[volume.Name] = volume.ReadySize > 0
	}
	for index := range options.Volumes {
		spec := admin.VolumeSpec{Name: FormatVolumeName(index), Size: options.VolumeSize, Provisioning: admin.Sparse}
		if isComplete[spec.Name] {
			continue
		}
		if err := nodes[block.NodeA].CreateVolume(ctx, spec, nil); err != nil {
			return fmt.Errorf("create volume %s: %w", spec.Name, err)
		}
	}
	_, err = waitForSync(ctx, nodes)
	return err
}

// promoteNodeA repeats the switchover, which a node refuses while the witness is still starting.
func promoteNodeA(ctx context.Context, nodes [2]admin.Service) error {
	return delay.Poll(ctx, pollInterval, startTimeout, func(ctx context.Context) error {
		status, err := waitForSync(ctx, nodes)
		if err != nil || status.Role == admin.Primary {
			return err
		}
		return cmp.Or(nodes[block.NodeA].Switchover(ctx, admin.KeepVMsIfPossible), errors.New("node a is not yet the primary"))
	})
}

// waitForSync returns node a's status once both nodes are in sync and reach the
// witness, and the primary serves.
func waitForSync(ctx context.Context, nodes [2]admin.Service) (admin.Status, error) {
	var statuses [2]admin.Status
	err := delay.Poll(ctx, pollInterval, startTimeout, func(ctx context.Context) (err error) {
		for _, node := range bothNodes {
			if statuses[node], err = nodes[node].GetStatus(ctx); err != nil {
				return err
			}
			if status := statuses[node]; status.State != admin.InSync || !status.WitnessReachable {
				return fmt.Errorf("node %s is %s: %q", node, status.State, status.Problems)
			}
		}
		if !statuses[0].Serving && !statuses[1].Serving {
			return errors.New("neither node serves")
		}
		return nil
	})
	return statuses[block.NodeA], err
}

func listWitnessConfigs(fleet provision.Fleet) (paths []string) {
	for _, member := range fleet.ListMembers() {
		paths = append(paths, fleet.WitnessConfigPath(member))
	}
	return paths
}

func listNodeConfigs(fleet provision.Fleet) (paths []string) {
	for _, pair := range fleet.ListPairs() {
		for _, node := range bothNodes {
			paths = append(paths, fleet.NodeConfigPath(pair, node))
		}
	}
	return paths
}
