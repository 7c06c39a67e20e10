package server

import (
	"bytes"
	"context"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	chunkstore "github.com/fathom-archive/chunksched/internal/worker/store"
)

type treeStore interface {
	OpenTree(ctx context.Context) (io.ReaderAt, error)
	DiscardTree()
}

// openTree builds the tree for each request unless the store keeps it.
func openTree(ctx context.Context, pin *chunkstore.Pin) (io.ReaderAt, error) {
	if store, ok := any(pin).(treeStore); ok {
		return store.OpenTree(ctx)
	}
	var builder proof.Builder
	err := pin.WriteRange(&builder, 0, pin.Size())
	_, tree := builder.Finish()
	return bytes.NewReader(tree), err
}

func discardTree(pin *chunkstore.Pin) {
	if store, ok := any(pin).(treeStore); ok {
		store.DiscardTree()
	}
}
