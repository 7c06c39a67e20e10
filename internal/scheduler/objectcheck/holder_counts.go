package objectcheck

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file takes the row counts of a version that has none in the catalog from its holders. They have no proof, so two
// operators must agree.

const (
	// minHolderCountRate, in bytes per second, is that of a home worker's disk. A ZIP chunk's holder reads its copy.
	minHolderCountRate = 40e6
	maxCountsSize      = 64 << 10
)

// askHoldersForCounts returns nil unless two operators' whole copies have the same counts.
func (c *Checker) askHoldersForCounts(ctx context.Context, chunk objectcore.Reference) rowCounts {
	var holders []objectcore.Holder
	for _, held := range c.listCopies(chunk.Version) {
		if held.Version == chunk.Version &&
			!slices.ContainsFunc(
				holders,
				func(other objectcore.Holder) bool { return other.Operator == held.Operator },
			) {
			holders = append(holders, held.Holder)
		}
	}
	timeout := minCopyHedgeDelay
	if chunk.Spec.GetFormat() == format.Zip {
		timeout += time.Duration(chunk.Spec.GetSize()/minHolderCountRate) * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return findAgreedCounts(
		ctx,
		holders,
		func(holder objectcore.Holder) rowCounts { return c.fetchCounts(ctx, holder, chunk.Version) },
	)
}

// findAgreedCounts takes one holder of each operator. fetchCounts returns nil after a failure, and soon after ctx ends.
func findAgreedCounts(
	ctx context.Context,
	holders []objectcore.Holder,
	fetchCounts func(objectcore.Holder) rowCounts,
) rowCounts {
	if len(holders) < 2 {
		return nil
	}
	answers := make(chan rowCounts, len(holders))
	for _, holder := range holders {
		go func() { answers <- fetchCounts(holder) }()
	}
	var earlier []rowCounts
	for range holders {
		select {
		case counts := <-answers:
			if len(counts) > 0 &&
				slices.ContainsFunc(earlier, func(other rowCounts) bool { return maps.Equal(other, counts) }) {
				return counts
			}
			earlier = append(earlier, counts)
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (c *Checker) fetchCounts(ctx context.Context, holder objectcore.Holder, version uint64) rowCounts {
	client, versionURL := c.openCopy(
		workerdial.Target{Name: holder.Name, Address: holder.Address, Relays: holder.Relays},
		version,
	)
	defer client.CloseIdleConnections()
	url := strings.TrimSuffix(
		versionURL,
		workerapi.GetVersionPath(version),
	) + workerapi.Request{
		Kind:    workerapi.RowCounts,
		Version: version,
	}.GetPath()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	response, err := client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	counts := &pb.CountRowsResponse{}
	if encoded, err := io.ReadAll(
		io.LimitReader(response.Body, maxCountsSize),
	); err != nil || response.StatusCode != http.StatusOK ||
		proto.Unmarshal(encoded, counts) != nil {
		return nil
	}
	return counts.GetCounts()
}
