// Command forward connects a guest on one machine to nodes on others. Each argument is
// SOCKET_PATH=HOST:PORT, where HOST:PORT is a `twindisk-campaign relay`. See bench/fleet/README.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"twindisk/test/campaign"
)

func main() {
	if err := forwardSockets(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "forward:", err)
		os.Exit(2)
	}
}

// forwardSockets serves every mapping until SIGINT or SIGTERM.
func forwardSockets(mappings []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	for _, mapping := range mappings {
		socketPath, address, hasAddress := strings.Cut(mapping, "=")
		if !hasAddress {
			return fmt.Errorf("expected SOCKET_PATH=HOST:PORT, got %q", mapping)
		}
		proxy, err := campaign.StartProxy(campaign.Address{Network: "unix", Address: socketPath}, campaign.Address{Network: "tcp", Address: address})
		if err != nil {
			return err
		}
		defer proxy.Close()
	}
	<-ctx.Done()
	return nil
}
