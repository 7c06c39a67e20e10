// Package workerdial opens every connection to a worker: for reads, peer copies, probes and audits.
//
// It returns an unauthenticated byte stream. The caller runs TLS over it.
package workerdial

import (
	"context"
	"net"
	"time"
)

// Target identifies a worker.
type Target struct {
	// Name is that of its certificate.
	Name string
	// Address is the host:port that it advertises.
	Address string
}

// Dial connects to target. ctx limits only the dial.
func Dial(ctx context.Context, target Target) (net.Conn, error) {
	return connectTCP(ctx, target.Address)
}

type nameKey struct{}

// WithName returns the context for a request to the named worker through NewHTTPDialer.
func WithName(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, nameKey{}, name)
}

// NewHTTPDialer returns Dial as the DialContext of an http.Transport, whose requests need a context
// from WithName. Such a dial outlives its request, so it has a timeout of its own.
func NewHTTPDialer(timeout time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		name, _ := ctx.Value(nameKey{}).(string)
		return Dial(ctx, Target{Name: name, Address: address})
	}
}
