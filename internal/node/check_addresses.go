package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"twindisk/internal/config"
)

// CheckAddresses checks that a node could listen on the addresses of settings. A port may be in use by the node's user, since the node may be running.
func CheckAddresses(settings *config.Node) error {
	listenAddress, err := checkAddress("listen_address", settings.ListenAddress, settings)
	if settings.MetricsAddress == "" {
		return err
	}
	metricsAddress, metricsErr := checkAddress("metrics_address", settings.MetricsAddress, settings)
	if err != nil || metricsErr != nil {
		return errors.Join(err, metricsErr)
	}
	if listenAddress.Port == metricsAddress.Port && (listenAddress.IP.Equal(metricsAddress.IP) || isWildcard(listenAddress) || isWildcard(metricsAddress)) {
		return fmt.Errorf("listen_address and metrics_address both use port %d", listenAddress.Port)
	}
	return nil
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
		err = checkPortOwner(address.Port, settings)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", key, text, err)
	}
	return address, nil
}

// checkPortOwner fails if a user other than the node's listens on port.
func checkPortOwner(port int, settings *config.Node) error {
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
		if socket.St == unix.BPF_TCP_LISTEN && socket.LocalPort == uint64(port) && socket.UID == uint64(directory.Uid) {
			return nil
		}
	}
	return cmp.Or(err, errors.New("a process of another user listens on that port"))
}
