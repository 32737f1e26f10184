package socket

import (
	"net"
	"net/netip"
)

// GetBindAddress returns the address that a server binds to be reached at address. An IP address is bound
// as it is. A host name binds all interfaces, because Debian resolves a host's own name to 127.0.1.1.
func GetBindAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" {
		host = net.IPv4zero.String()
	}
	return net.JoinHostPort(host, port)
}
