package workerclient

import (
	"context"
	"crypto/tls"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// Dial connects to the target's address and completes the handshake.
func Dial(ctx context.Context, target Target, config *tls.Config) (*Connection, error) {
	plain, err := socket.Connect(ctx, target.Address)
	if err != nil {
		return nil, err
	}
	return Handshake(ctx, plain, target, config)
}
