package cli

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestBlockedStandardErrorDoesNotBlockARole(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		command := bindRole(&cobra.Command{}, func(_ context.Context, logger *slog.Logger) error {
			logger.Info("first")
			synctest.Wait() // The first record has left the queue.
			for range 10 {
				logger.Info(strings.Repeat("x", maxQueuedLogBytes/4))
			}
			return nil
		})
		command.SetErr(writer)
		command.SetContext(t.Context())
		require.NoError(t, command.RunE(command, nil))

		output := make(chan []byte)
		go func() {
			content, _ := io.ReadAll(reader)
			output <- content
		}()
		synctest.Wait()
		require.NoError(t, writer.Close())
		lines := strings.Split(strings.TrimSpace(string(<-output)), "\n")
		require.Len(t, lines, 6)
		require.Contains(t, lines[0], "first")
		require.Contains(t, lines[5], "record_count=6")
	})
}
