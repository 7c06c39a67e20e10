package bench

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/fathom-archive/chunksched/internal/lab/bench/publisher"
	"github.com/fathom-archive/chunksched/internal/origin"
)

// preparePutCommand starts a real file origin behind the benchmark's, for the
// command's uploads. It returns nil unless Options.UsesPutCommand is set.
func (r *run) preparePutCommand(clientConfigPath string) (*publisher.PutCommand, error) {
	if !r.options.UsesPutCommand {
		return nil, nil
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	reservation, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	config := origin.Config{
		DataDirectory: filepath.Join(r.directory, "uploads"), ListenAddress: reservation.Addr().String(),
		PlainHTTP: true, Logger: slog.New(slog.DiscardHandler),
	}
	_ = reservation.Close() // The origin reports a port that is still in use.
	r.spawn(func(ctx context.Context) error { return origin.Run(ctx, config) })
	return &publisher.PutCommand{
		Binary: cmp.Or(r.options.Binary, executable), ClientConfigPath: clientConfigPath,
		Directory: r.directory, Uploads: r.origin.AcceptUploads(config.ListenAddress),
	}, nil
}
