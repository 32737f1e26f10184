package pairtest

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
	"twindisk/test/campaign/powerloss"
)

// LoadConfig returns node's settings.
func (p *Pair) LoadConfig(node block.NodeID) *config.Node {
	settings, err := config.LoadNode(p.GetPath(node, "node.toml"))
	require.NoError(p.t, err)
	return settings
}

// KillNodes kills nodes at the same instant: none of them notices the end of another.
func (p *Pair) KillNodes(nodes ...block.NodeID) {
	for _, node := range nodes {
		require.NoError(p.t, syscall.Kill(ReadPID(p.t, p.GetPath(node, "node.pid")), syscall.SIGSTOP))
	}
	p.StopNodes(syscall.SIGKILL, nodes...)
}

// LosePower takes the volatile state from stopped nodes. In a build with program.PowerLoss,
// seed also selects the unsynced changes that they lose.
func (p *Pair) LosePower(seed uint64, nodes ...block.NodeID) (total powerloss.Loss) {
	for _, node := range nodes {
		loss, err := powerloss.Apply(p.LoadConfig(node), rand.New(rand.NewPCG(seed, uint64(node))))
		require.NoError(p.t, err)
		total = powerloss.Loss{Bytes: total.Bytes + loss.Bytes, TearsBlocks: total.TearsBlocks || loss.TearsBlocks}
	}
	return total
}

// ListWitnessDirectories returns the directory of each member of the witness.
func (p *Pair) ListWitnessDirectories() (directories []string) {
	fleet := provision.Fleet(p.Directory)
	for _, member := range fleet.ListMembers() {
		directories = append(directories, filepath.Dir(fleet.WitnessConfigPath(member)))
	}
	return directories
}

// StopWitness sends signal to all members of the witness, and waits for them to end. They lose their volatile state, as in a reboot.
func (p *Pair) StopWitness(signal syscall.Signal) {
	var pidPaths []string
	for _, directory := range p.ListWitnessDirectories() {
		pidPaths = append(pidPaths, filepath.Join(directory, "witness.pid"))
	}
	p.StopProcesses(signal, pidPaths...)
	for _, directory := range p.ListWitnessDirectories() {
		require.NoError(p.t, os.RemoveAll(filepath.Join(directory, "volatile")))
	}
}

// StartWitness starts all members of the stopped witness.
func (p *Pair) StartWitness() {
	for _, directory := range p.ListWitnessDirectories() {
		process, err := cluster.StartWitness(p.Executable, filepath.Join(directory, "witness.toml"))
		require.NoError(p.t, err)
		p.WaitUntil("a member of the witness writes its PID file", func() bool {
			return strings.TrimSpace(ReadText(filepath.Join(directory, "witness.pid"))) == strconv.Itoa(process.Pid)
		})
	}
}
