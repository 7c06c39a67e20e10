package controlstream

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestListOfRevokedNamesHasNoSizeLimit(t *testing.T) {
	f := newFixture(t, 1)
	f.startWorker()
	names := slices.Repeat([]string{strings.Repeat("n", 64)}, 200_000)
	// If the node ends the stream, its error follows.
	_ = f.establishStream().Send(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Assignment{Assignment: &pb.Assignment{RevokedNodes: names}}})
	select {
	case update := <-f.updates:
		require.Equal(t, len(names), len(update.GetAssignment().GetRevokedNodes())) //nolint:testifylint // Len would print the list.
	case err := <-f.errors:
		t.Fatal(err)
	}
}
