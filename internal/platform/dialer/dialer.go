// Package dialer opens TCP connections to a host whose name may resolve slowly, or not at all for a while.
package dialer

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/singleflight"

	"twindisk/internal/platform/smallfile"
)

const (
	// lookupWaitTimeout is how long a dial waits for a lookup before it uses the result of an earlier one.
	lookupWaitTimeout = 100 * time.Millisecond
	maxCacheFileBytes = 64 << 10
)

// lookupResult is also the content of the cache file.
type lookupResult struct {
	Host      string       `json:"host"`
	Addresses []netip.Addr `json:"addresses"`
}

// Dialer connects to one address.
type Dialer struct {
	address, cachePath string
	lookUpHost         func(ctx context.Context, network, host string) ([]netip.Addr, error)
	lookups            singleflight.Group
	latest             atomic.Pointer[lookupResult]
}

// New returns a Dialer for address, which has the form host:port. Unless cachePath is empty,
// that file passes the result of the latest lookup to the next process.
func New(address, cachePath string) *Dialer {
	d := &Dialer{address: address, cachePath: cachePath, lookUpHost: net.DefaultResolver.LookupNetIP}
	var cached lookupResult
	// Without a usable file, the first dial waits for its lookup.
	if content, err := smallfile.Read(cachePath, maxCacheFileBytes); err == nil && json.Unmarshal(content, &cached) == nil {
		d.latest.Store(&cached)
	}
	return d
}

// Dial tries each address of the host. connectTimeout bounds the attempts together, and excludes the lookup. control may be nil.
func (d *Dialer) Dial(ctx context.Context, connectTimeout time.Duration, control func(network, address string, socket syscall.RawConn) error) (net.Conn, error) {
	host, port, err := net.SplitHostPort(d.address)
	if err != nil {
		return nil, err
	}
	addresses, err := d.resolveHost(ctx, host)
	for _, address := range addresses {
		attempt := net.Dialer{Timeout: connectTimeout / time.Duration(len(addresses)), Control: control}
		connection, dialErr := attempt.DialContext(ctx, "tcp", net.JoinHostPort(address.Unmap().String(), port))
		if dialErr == nil {
			return connection, nil
		}
		err = cmp.Or(err, dialErr)
	}
	return nil, err
}

// StartLookup resolves the host in the background, for a first dial that may come when the name servers are down.
func (d *Dialer) StartLookup() {
	if host, _, err := net.SplitHostPort(d.address); err == nil { // Dial reports an invalid address.
		go func() { _, _ = d.resolveHost(context.Background(), host) }()
	}
}

// resolveHost returns at least one address, or an error.
func (d *Dialer) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil
	}
	var known []netip.Addr
	var waitTimeout <-chan time.Time
	if latest := d.latest.Load(); latest != nil && latest.Host == host && len(latest.Addresses) > 0 {
		known, waitTimeout = latest.Addresses, time.After(lookupWaitTimeout)
	}
	select {
	case result := <-d.lookups.DoChan(host, func() (any, error) { return d.refreshAddresses(host) }):
		if result.Err == nil {
			return result.Val.([]netip.Addr), nil
		} else if known == nil {
			return nil, result.Err
		}
	case <-waitTimeout:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return known, nil
}

// refreshAddresses outlasts the dial that has started it, and is bounded by the timeouts in resolv.conf.
func (d *Dialer) refreshAddresses(host string) ([]netip.Addr, error) {
	addresses, err := d.lookUpHost(context.Background(), "ip", host)
	if err != nil {
		return nil, err
	}
	result := &lookupResult{host, addresses}
	if previous := d.latest.Swap(result); d.cachePath != "" && (previous == nil || previous.Host != host || !slices.Equal(previous.Addresses, addresses)) {
		content, _ := json.Marshal(result) // Its fields cannot fail.
		if err := renameio.WriteFile(d.cachePath, content, 0o600); err != nil {
			slog.Warn("cannot store the addresses of a host", "host", host, "error", err)
		}
	}
	return addresses, nil
}
