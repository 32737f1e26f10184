package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"twindisk/internal/base/delay"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
)

const (
	// fileReadTimeout bounds the delay of a status while the certificates' disk hangs.
	fileReadTimeout = 200 * time.Millisecond
	// A node's connection to the witness outlives a renewal, and it has none to the other members, so it
	// performs handshakes of its own. It repeats one sooner if it failed, or if the certificate expires soon.
	handshakeInterval, handshakeRetryInterval = 10 * time.Minute, 15 * time.Second
	handshakeTimeout                          = 5 * time.Second
)

// certificateMonitor tracks the expiry of the certificates that the node depends on.
type certificateMonitor struct {
	config *config.Node
	// ownExpiry is that of the node's certificate in Unix seconds, or 0 if it is unreadable.
	ownExpiry atomic.Int64
	// readSlot is full while the files are being read.
	readSlot chan struct{}
	// startAuthorities is the content of ca.crt at the start, which the node trusts until it restarts.
	startAuthorities []*x509.Certificate

	mutex        sync.Mutex
	certificates map[string]admin.Certificate
	// revocationErr is that of the latest read of the list of revoked keys.
	revocationErr error
	// hasAuthorityChanged means that ca.crt no longer holds startAuthorities.
	hasAuthorityChanged bool
}

// startCertificateMonitor returns a monitor that runs until ctx ends.
func startCertificateMonitor(ctx context.Context, settings *config.Node) (*certificateMonitor, error) {
	witnessTLS, err := pki.NewClientConfig(settings.Witness.TLS)
	if err != nil {
		return nil, err
	}
	m := &certificateMonitor{config: settings, readSlot: make(chan struct{}, 1), certificates: map[string]admin.Certificate{}}
	if m.startAuthorities, err = pki.ReadCertificates(settings.TLS.CA); err != nil {
		return nil, err
	}
	m.readFiles()
	for _, address := range settings.Witness.ListAddresses() {
		go func() {
			for pause := time.Duration(0); delay.Sleep(ctx, pause); {
				pause = m.checkWitness(ctx, witnessTLS, address)
			}
		}()
	}
	return m, nil
}

// refreshFiles reads the files again, and keeps the previous results if that takes over fileReadTimeout.
func (m *certificateMonitor) refreshFiles(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, fileReadTimeout)
	defer cancel()
	select {
	case m.readSlot <- struct{}{}:
		go func() {
			m.readFiles()
			<-m.readSlot
			cancel()
		}()
		<-ctx.Done()
	case <-ctx.Done():
	}
}

func (m *certificateMonitor) readFiles() {
	own, node := m.config.TLS, "node "+m.config.Node.String()
	var ownExpiry int64
	if expiry := m.readFile(node, pki.ReadExpiry, own); !expiry.IsZero() {
		ownExpiry = expiry.Unix()
	}
	m.ownExpiry.Store(ownExpiry)
	m.readFile(node+"'s CA", pki.ReadAuthorityExpiry, own)
	authorities, authorityErr := pki.ReadCertificates(own.CA)
	_, err := pki.LoadRevocationList(own)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.revocationErr = err
	m.hasAuthorityChanged = authorityErr == nil && !slices.EqualFunc(authorities, m.startAuthorities, (*x509.Certificate).Equal)
}

// addRevocationProblem adds a problem to status while a list of revoked keys is unreadable or has an invalid line,
// and while the node trusts other CAs than ca.crt lists.
func (m *certificateMonitor) addRevocationProblem(status *admin.Status) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasAuthorityChanged {
		status.Problems = append(status.Problems, fmt.Sprintf("node %s uses its previous ca.crt until you restart it", m.config.Node))
	}
	if m.revocationErr != nil {
		status.Problems = append(status.Problems, fmt.Sprintf("node %s may accept a revoked key, and cannot restart, until you copy %s to it again: %v",
			m.config.Node, pki.RevocationFileName, m.revocationErr))
	}
}

func (m *certificateMonitor) readFile(name string, readExpiry func(pki.Files) (time.Time, error), files pki.Files) time.Time {
	expiry, err := readExpiry(files)
	certificate := admin.Certificate{Name: name, ExpiresAt: expiry}
	if err != nil {
		certificate.Error = err.Error()
	}
	m.store(certificate)
	return expiry
}

// checkWitness returns the delay before the next check. An unreachable member keeps its last known expiry.
func (m *certificateMonitor) checkWitness(ctx context.Context, settings *tls.Config, address string) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	expiry, err := pki.FetchExpiry(ctx, settings, address)
	if err != nil {
		return handshakeRetryInterval
	}
	certificate := admin.Certificate{Name: "witness " + address, ExpiresAt: expiry}
	if m.store(certificate); certificate.DescribeExpiry(time.Now()) != "" {
		return handshakeRetryInterval
	}
	return handshakeInterval
}

func (m *certificateMonitor) store(certificate admin.Certificate) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.certificates[certificate.Name] = certificate
}

// listCertificates includes the peer's unless peerExpiry, in Unix seconds, is 0.
func (m *certificateMonitor) listCertificates(peerExpiry int64) []admin.Certificate {
	m.mutex.Lock()
	certificates := slices.Collect(maps.Values(m.certificates))
	m.mutex.Unlock()
	if peerExpiry != 0 {
		certificates = append(certificates, admin.Certificate{Name: "node " + m.config.Node.Peer().String(), ExpiresAt: time.Unix(peerExpiry, 0).UTC()})
	}
	slices.SortFunc(certificates, func(a, b admin.Certificate) int { return strings.Compare(a.Name, b.Name) })
	return certificates
}

// revocationCheckInterval is how often the list of revoked keys is read.
const revocationCheckInterval = time.Second

// watchRevocations reloads list until ctx ends, which ends the calls and the peer's connections that use a revoked key.
// The connections to the witness end whenever list grows. Each handshake checks the list itself.
func (n *node) watchRevocations(ctx context.Context, list *pki.RevocationList) {
	var lastErr error
	for keyCount := list.CountKeys(); awaitTick(ctx, revocationCheckInterval); {
		err := list.Reload()
		if err != nil && lastErr == nil {
			n.logger.Error("cannot read the list of revoked keys", "error", err)
		}
		if lastErr = err; list.CountKeys() > keyCount {
			keyCount = list.CountKeys()
			n.witness.Reconnect()
			n.logger.Warn("the list of revoked keys has grown", "key_count", keyCount)
		}
	}
}
