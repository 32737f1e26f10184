package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errNoIncarnation = errors.New("the witness has no incarnation ID yet")

const noAnswer = "no answer in time"

// connectionCauses maps a part of gRPC's text to a short cause. gRPC keeps only the text of a connection's error.
var connectionCauses = []struct{ pattern, cause string }{
	{"connection refused", "connection refused"},
	{"no such host", "unknown host name"},
	{"lookup ", "the host name cannot be resolved"},
	{"no route to host", "no route to host"},
	{"network is unreachable", "no route to host"},
	{"certificate has expired", "its certificate has expired"},
	{"certificate is valid for", "its certificate is for another address"},
	{"cannot validate certificate for", "its certificate is for another address"},
	{"certificate is not valid for any names", "its certificate is for another address"},
	{"unknown authority", "its certificate is from another CA"},
	{"tls: expired certificate", "this host's certificate has expired"},
	{"remote error: tls", "it rejects this host's certificate"},
	{"does not look like a TLS handshake", "it does not use TLS"},
	{"timeout", noAnswer},
	{"timed out", noAnswer},
	{"deadline exceeded", noAnswer},
}

// memberError is the failure of a request to one member.
type memberError struct {
	address string
	err     error
}

func (e memberError) Error() string {
	return fmt.Sprintf("witness %s: %s", e.address, e.describeCause())
}
func (e memberError) Unwrap() error { return e.err }

func (e memberError) describeCause() string {
	code := status.Code(e.err)
	if errors.Is(e.err, context.DeadlineExceeded) || code == codes.DeadlineExceeded {
		return noAnswer
	}
	if errors.Is(e.err, rpctypes.ErrNoSpace) {
		return "its database is full: run `twindisk fleet reclaim-space`"
	}
	text := status.Convert(e.err).Message()
	if code != codes.Unavailable {
		return text
	}
	for _, known := range connectionCauses {
		if strings.Contains(text, known.pattern) {
			return known.cause
		}
	}
	// gRPC's layers precede the innermost error.
	parts := strings.Split(text, ": ")
	return strings.TrimSuffix(parts[len(parts)-1], `"`)
}

// poolError holds the memberError of each member. Its text names each cause once.
type poolError []error

func (e poolError) Unwrap() []error { return e }

func (e poolError) Error() string {
	addressesByCause := map[string][]string{}
	for _, err := range e {
		failure, _ := errors.AsType[memberError](err)
		cause := failure.describeCause()
		addressesByCause[cause] = append(addressesByCause[cause], failure.address)
	}
	var groups []string
	for cause, addresses := range addressesByCause {
		slices.Sort(addresses)
		groups = append(groups, fmt.Sprintf("%s (%s)", strings.Join(addresses, ", "), cause))
	}
	slices.Sort(groups)
	return "cannot read from the witness at " + strings.Join(groups, " or ")
}
