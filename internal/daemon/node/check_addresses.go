package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"twindisk/internal/daemon/config"
)

// CheckAddresses checks that a node could listen on the addresses of settings. The running node may be using them.
func CheckAddresses(settings *config.Node) error {
	keys, texts := []string{"listen_address", "metrics_address", "control_address"}, []string{settings.ListenAddress, settings.MetricsAddress, settings.ControlAddress}
	addresses, problems := make([]*net.TCPAddr, len(keys)), make([]error, len(keys))
	for index, key := range keys {
		if texts[index] != "" {
			addresses[index], problems[index] = checkAddress(key, texts[index], settings)
		}
		for earlierIndex, earlier := range addresses[:index] {
			if earlier != nil && addresses[index] != nil && areConflicting(earlier, addresses[index]) {
				problems[index] = fmt.Errorf("%s and %s both use port %d", keys[earlierIndex], key, earlier.Port)
			}
		}
	}
	return errors.Join(problems...)
}

func areConflicting(first, second *net.TCPAddr) bool {
	return first.Port == second.Port && (first.IP.Equal(second.IP) || isWildcard(first) || isWildcard(second))
}

func isWildcard(address *net.TCPAddr) bool { return address.IP == nil || address.IP.IsUnspecified() }

func checkAddress(key, text string, settings *config.Node) (*net.TCPAddr, error) {
	address, err := net.ResolveTCPAddr("tcp", text)
	if err == nil {
		var listener net.Listener
		if listener, err = net.ListenTCP("tcp", address); err == nil {
			err = listener.Close()
		}
	}
	if errors.Is(err, unix.EADDRINUSE) {
		err = checkPortOwner(address, settings)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", key, text, err)
	}
	return address, nil
}

// checkPortOwner fails unless the running node may be the process that listens on address.
func checkPortOwner(address *net.TCPAddr, settings *config.Node) error {
	var directory unix.Stat_t
	if unix.Stat(settings.DataDirectory, &directory) != nil {
		return unix.EADDRINUSE // No node runs without that directory.
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	sockets, err := proc.NetTCP()    //nolint:staticcheck // It is deprecated for its speed, and runs once here.
	ipv6Sockets, _ := proc.NetTCP6() //nolint:staticcheck // A kernel without IPv6 has no such table.
	for _, socket := range append(sockets, ipv6Sockets...) {
		if socket.St == unix.BPF_TCP_LISTEN && areConflicting(address, &net.TCPAddr{IP: socket.LocalAddr, Port: int(socket.LocalPort)}) && socket.UID == uint64(directory.Uid) {
			return checkSocketHolder(proc, socket.Inode, settings)
		}
	}
	return cmp.Or(err, errors.New("a process of another user listens on that port"))
}

// checkSocketHolder fails if only processes other than the running node have the socket with inode. It cannot
// read the descriptors of a process with more capabilities, such as the packaged node, and then succeeds.
func checkSocketHolder(proc procfs.FS, inode uint64, settings *config.Node) error {
	nodePID, _ := os.ReadFile(settings.PIDPath()) // A stopped node has no such file.
	processes, err := proc.AllProcs()
	for _, process := range processes {
		if targets, _ := process.FileDescriptorTargets(); !slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) {
			continue
		}
		if strconv.Itoa(process.PID) == strings.TrimSpace(string(nodePID)) {
			return nil
		}
		err = fmt.Errorf("process %d listens on that port, and is not this node", process.PID)
	}
	return err
}
