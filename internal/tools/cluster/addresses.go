package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// ChooseAddresses returns count free loopback addresses outside the ephemeral port
// range. The port after each is free too. They share one random IP address of
// 127.0.0.0/8, so that clusters need no lock, and none takes the port of another's
// stopped node.
func ChooseAddresses(count int) ([]string, error) {
	const rangePath = "/proc/sys/net/ipv4/ip_local_port_range"
	text, err := os.ReadFile(rangePath)
	if err != nil {
		return nil, err
	}
	var firstEphemeral, lastEphemeral int
	if _, err := fmt.Sscan(string(text), &firstEphemeral, &lastEphemeral); err != nil {
		return nil, fmt.Errorf("read %s: %w", rangePath, err)
	}
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	isFree := func(port int) bool {
		if port >= firstEphemeral && port <= lastEphemeral {
			return false
		}
		listener, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
		return err == nil && listener.Close() == nil
	}
	var addresses []string
	for port := 7420 + 2*rand.IntN(1000); len(addresses) < count && port < 65535; port += 2 {
		if isFree(port) && isFree(port+1) {
			addresses = append(addresses, net.JoinHostPort(host, strconv.Itoa(port)))
		}
	}
	if len(addresses) < count {
		return nil, fmt.Errorf("%s has fewer than %d free ports outside %s", host, 2*count, rangePath)
	}
	return addresses, nil
}
