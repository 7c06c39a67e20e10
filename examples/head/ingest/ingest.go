// Package ingest writes a chain with reorganizations to a dataset. A real ingester reads its blocks from a node.
package ingest

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/examples/head/fakechain"
)

const maxOpenAttempts = 5

// Ingester writes Chain to Dataset, under the name Writer.
type Ingester struct {
	Client          *client.Client
	Dataset, Writer string
	Chain           *fakechain.Chain
	// Interval is the time between two steps of the chain.
	Interval time.Duration
	// EndKey, unless zero, makes Run return once the gateways serve the blocks below it.
	EndKey int64
	// OnCall, if not nil, follows each call, which has the blocks from start to the chain's end.
	OnCall func(call *client.HeadCall, start int64, isReorganization bool)
}

// Run continues wherever the dataset ends, so it can be called again after an error, and by a restarted process.
func (i *Ingester) Run(ctx context.Context) error {
	writer, err := i.openWriter(ctx)
	// The last calls of a former process can still arrive after the opening.
	for attemptCount := 1; errors.Is(err, client.ErrConflict) && attemptCount < maxOpenAttempts; attemptCount++ {
		writer, err = i.openWriter(ctx)
	}
	if err != nil {
		return err
	}
	defer writer.Close()
	for next := time.Now(); i.EndKey == 0 || i.Chain.GetEnd() < i.EndKey; {
		next = next.Add(i.Interval)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Until(next)):
		}
		start, isReorganization := i.Chain.Advance()
		if _, err := i.writeBlocks(ctx, writer, start, isReorganization); err != nil {
			return err
		}
	}
	_, err = writer.Flush(ctx)
	return err
}

// openWriter replaces the blocks above the finalized key, which may be of any fork. Once that call is accepted, the
// cluster refuses those of every earlier process.
func (i *Ingester) openWriter(ctx context.Context) (*client.HeadWriter, error) {
	writer, err := i.Client.OpenHeadWriter(ctx, i.Dataset, i.Writer, client.HeadWriterOptions{})
	if err != nil {
		return nil, err
	}
	start := writer.State().GetFinalizedKey()
	for i.Chain.GetFinalizedKey() < start || i.Chain.GetEnd() <= start {
		i.Chain.Advance()
	}
	call, err := i.writeBlocks(ctx, writer, start, true)
	if err == nil {
		_, err = call.Wait(ctx)
	}
	if err != nil {
		writer.Close()
		return nil, err
	}
	return writer, nil
}

// writeBlocks sends the blocks from start upward as one chunk. It does not wait for the answer.
func (i *Ingester) writeBlocks(
	ctx context.Context, writer *client.HeadWriter, start int64, isReorganization bool,
) (*client.HeadCall, error) {
	write := writer.Append
	if isReorganization {
		// A chunk is replaced whole, and that of an earlier reorganization has several blocks.
		write, start = writer.Reorganize, writer.FindChunkStart(start)
	}
	rows := i.Chain.EncodeBlocks(start, i.Chain.GetEnd())
	writer.SetFinalizedKey(i.Chain.GetFinalizedKey())
	call, err := write(ctx, client.Object{
		Start: start, End: i.Chain.GetEnd(), Content: bytes.NewReader(rows), Size: int64(len(rows)),
		Name: "blocks.jsonl",
	})
	if err == nil && i.OnCall != nil {
		i.OnCall(call, start, isReorganization)
	}
	return call, err
}
