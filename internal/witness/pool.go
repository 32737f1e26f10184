package witness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"twindisk/internal/base/delay"
	"twindisk/internal/platform/dialer"
	"twindisk/internal/platform/pki"
	"twindisk/internal/witness/setup"
)

const (
	// hedgeDelay is how long a read waits for one member before it also asks the next.
	hedgeDelay = 200 * time.Millisecond
	// dialTimeout keeps TCP from backing off during a partition.
	// connectTimeout includes the handshakes, which a slow witness needs time for.
	dialTimeout, connectTimeout = 3 * time.Second, 3 * SlowCallTimeout
)

// member is the connection to one etcd member. gRPC opens it at its first use.
type member struct {
	address    string
	dialer     *dialer.Dialer
	connection *grpc.ClientConn
	kv         clientv3.KV
	// socket is the latest one that gRPC has dialed.
	socket atomic.Pointer[net.Conn]
	// hasInvalidValue means that its latest snapshot could not be decoded.
	hasInvalidValue atomic.Bool
}

func (m *member) dialSocket(ctx context.Context, _ string) (net.Conn, error) {
	socket, err := m.dialer.Dial(ctx, dialTimeout, nil)
	if err == nil {
		m.socket.Store(&socket)
	}
	return socket, err
}

func (m *member) closeSocket() {
	if socket := m.socket.Load(); socket != nil {
		_ = (*socket).Close() // Its calls fail.
	}
}

// memberPool sends requests to the member that last answered a linearizable read.
// etcd's own client rotates over all members, so that a paused or partitioned one
// keeps failing a third of the calls (journal/design/witness.md).
type memberPool struct {
	members   []*member
	preferred atomic.Int32
}

func newMemberPool(settings setup.Client) (*memberPool, error) {
	if len(settings.Endpoints) == 0 {
		return nil, errors.New("witness.endpoints is empty")
	}
	tlsConfig, err := pki.NewClientConfig(settings.TLS)
	if err != nil {
		return nil, fmt.Errorf("witness credentials: %w", err)
	}
	pool := &memberPool{}
	for _, address := range settings.ListAddresses() {
		target := &member{address: address, dialer: dialer.New(address, "")}
		connection, err := grpc.NewClient("passthrough:///"+address,
			grpc.WithContextDialer(target.dialSocket),
			grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
			grpc.WithNoProxy(),
			grpc.WithUnaryInterceptor(requireWitness),
			// The operator reads every pair's volumes in one response, and the default is 4 MiB.
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(256<<20)),
			// The jitter spreads a fleet's reconnections over 0.3 to 0.9 s.
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 2, Jitter: 0.5, MaxDelay: 600 * time.Millisecond},
				MinConnectTimeout: connectTimeout,
			}),
			// Timeout also sets TCP_USER_TIMEOUT, so that no connection outlives a
			// partition with a long retransmission timer.
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 2 * time.Second}))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("witness endpoint %q: %w", address, err), pool.close())
		}
		target.connection, target.kv = connection, clientv3.NewKVFromKVClient(pb.NewKVClient(connection), nil)
		pool.members = append(pool.members, target)
	}
	pool.preferred.Store(rand.Int32N(int32(len(pool.members))))
	return pool, nil
}

func (p *memberPool) close() error {
	var problems []error
	for _, target := range p.members {
		problems = append(problems, target.connection.Close())
	}
	return errors.Join(problems...)
}

func (p *memberPool) getPreferred() *member { return p.members[p.preferred.Load()] }

// read runs a linearizable read.
func (p *memberPool) read(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	return callAnyMember(ctx, p, func(ctx context.Context, target *member) (clientv3.OpResponse, error) {
		return target.execute(ctx, operation)
	})
}

// callAnyMember runs call, which must be idempotent and need a quorum. It asks one more member after each failure and
// each hedgeDelay, and prefers the first that answers from then on. It fails once every member has failed.
func callAnyMember[T any](ctx context.Context, p *memberPool, call func(context.Context, *member) (T, error)) (T, error) {
	type answer struct {
		index    int
		response T
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, 2*len(p.members)) // Each member sends at most its first error and one response.
	first := int(p.preferred.Load())
	var problems []error
	for startedCount := 0; len(problems) < len(p.members); {
		var hedge <-chan time.Time
		if startedCount < len(p.members) {
			index := (first + startedCount) % len(p.members)
			go func() {
				response, err := call(ctx, p.members[index])
				answers <- answer{index, response, err}
				// This member may recover long before the request to an unresponsive one times out.
				for err != nil && delay.Sleep(ctx, hedgeDelay) {
					if response, err = call(ctx, p.members[index]); err == nil {
						answers <- answer{index, response, nil}
					}
				}
			}()
			startedCount++
			hedge = time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case result := <-answers:
			if result.err == nil {
				p.preferred.Store(int32(result.index))
				return result.response, nil
			}
			problems = append(problems, result.err)
		}
	}
	var zero T
	return zero, poolError(problems)
}

func (m *member) newAuthClient() clientv3.Auth {
	return clientv3.NewAuthFromAuthClient(pb.NewAuthClient(m.connection), nil)
}

// execute runs operation, and repeats it after the two errors with which etcd
// rejects a request without applying it: a change of users while the request was
// queued, and a change of leader during a read.
func (m *member) execute(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	for {
		response, err := m.kv.Do(ctx, operation)
		if !errors.Is(err, rpctypes.ErrAuthOldRevision) && !errors.Is(err, rpctypes.ErrLeaderChanged) {
			return response, m.wrapError(err)
		}
	}
}

// wrapError returns nil for nil. After a refusal of this host's key it closes the socket, because only a new handshake
// presents the key's replacement.
func (m *member) wrapError(err error) error {
	if err == nil {
		return nil
	}
	if status.Code(err) == codes.Unauthenticated {
		m.closeSocket()
	}
	return memberError{m.address, err}
}
