package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/chunk/compaction"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// compactionInterval is the least time between the starts of two passes with Watch.
	compactionInterval = 2 * time.Second
	// settleTime is how long the finalized key must stay before the last chunks are merged without a full tier.
	settleTime = 30 * time.Second
	// A pass lists only the last chunks, except after fullPassFactor times the duration of the last full listing.
	fullPassFactor = 100
	// maxConcurrentMerges times the chunk size, three times over, bounds the temporary files.
	maxConcurrentMerges = 4
	// maxConcurrentSourceReads allows 400 small chunks a second at 200 ms from both the leader and the origin.
	maxConcurrentSourceReads = 160
)

// ErrNoFinalizedKey means that a dataset has no chunk that Compact may change.
var ErrNoFinalizedKey = errors.New("it has no finalized key, and only the chunks below that are compacted: " +
	"set it with `chunk put --finalized-key` or `dataset set --finalized-key`")

// CompactOptions are the optional parts of Compact.
type CompactOptions struct {
	// MinAge leaves the chunks of younger corrections alone, because a merged change cannot be reverted.
	MinAge time.Duration
	// ChunkSize is the size up to which chunks are merged: 128 MiB by default.
	ChunkSize int64
	// Watch continues until the context ends, also through outages. It merges a growing head in tiers.
	Watch bool
	// OnChange, if not nil, receives each compaction once it is served.
	OnChange func(*pb.Change)
	// OnWarning, if not nil, receives each failure that Watch outlasts. The two are never called concurrently.
	OnWarning func(error)
}

// Compact merges the small chunks below a dataset's finalized key, and adds the indexes that its ZIP chunks lack. It
// changes no row, and yields to every other change. It returns once nothing is left to do.
//
// Only touching chunks of JSON Lines, Parquet or ZIP tables with equal schemas are merged. Their objects are read from
// the origin. A failure of some chunks does not stop the others.
func (c *Client) Compact(ctx context.Context, dataset string, options CompactOptions) error {
	if options.MinAge < 0 || options.ChunkSize < 0 {
		return fmt.Errorf("MinAge is %s and ChunkSize is %d: expected no negative value",
			options.MinAge, options.ChunkSize)
	}
	k := &compactor{
		client: c, name: dataset, options: options, reads: semaphore.NewWeighted(maxConcurrentSourceReads),
		policy: compaction.Policy{ChunkSize: cmp.Or(options.ChunkSize, compaction.DefaultChunkSize)},
		known:  map[uint64]knownVersion{},
	}
	if options.Watch {
		return k.watchDataset(ctx)
	}
	var failures error
	for {
		hasProgressed, err := k.runPass(ctx, true)
		if failures = errors.Join(failures, err); !hasProgressed || ctx.Err() != nil {
			return failures
		}
	}
}

type compactor struct {
	client  *Client
	name    string
	options CompactOptions
	policy  compaction.Policy
	reads   *semaphore.Weighted
	// dataset is the definition at the start of the pass. finalizedAt is when its finalized key last moved.
	dataset     *pb.Dataset
	finalizedAt time.Time
	// openKey is where a partial pass starts, until nextFullPass.
	openKey      int64
	nextFullPass time.Time

	mutex sync.Mutex
	known map[uint64]knownVersion
}

// knownVersion is what the compactor has learned from a version's bytes.
type knownVersion struct {
	// layout is zero if it is unknown.
	layout uint64
	// checkedIndexes describes the dataset's indexes when the version was found to have them all.
	checkedIndexes string
	// excludedUntil follows a failure that an immediate retry would repeat.
	excludedUntil time.Time
}

func (k *compactor) watchDataset(ctx context.Context) error {
	for {
		started := time.Now()
		_, err := k.runPass(ctx, !started.Before(k.nextFullPass))
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case isCredentialsRefusal(err) || k.dataset == nil && hasRefusalCode(err, connect.CodeNotFound):
			return err
		case err != nil && !errors.Is(err, ErrNoFinalizedKey) && k.options.OnWarning != nil:
			k.options.OnWarning(err)
		}
		ctxtime.Sleep(ctx, compactionInterval-time.Since(started))
	}
}

// runPass reports whether it has changed a chunk, or learned anything that alters the next selection.
func (k *compactor) runPass(ctx context.Context, isFull bool) (hasProgressed bool, failures error) {
	chunks, err := k.listFinalChunks(ctx, isFull)
	if err != nil {
		return false, err
	}
	described := k.describeChunks(chunks)
	groups, firstOpen := k.policy.SelectGroups(described)
	if k.openKey = k.dataset.GetFinalizedKey(); firstOpen < len(chunks) {
		k.openKey = described[firstOpen].Start
	}
	var merges errgroup.Group
	merges.SetLimit(maxConcurrentMerges)
	startMerge := func(sources []*pb.ChunkInfo) {
		merges.Go(func() error {
			isUseful, err := k.compactChunks(ctx, sources)
			k.mutex.Lock()
			defer k.mutex.Unlock()
			if hasProgressed = hasProgressed || isUseful; err != nil {
				failures = errors.Join(failures, fmt.Errorf("chunks %d:%d: %w",
					sources[0].Chunk.Start, sources[len(sources)-1].Chunk.End, err))
			}
			return nil
		})
	}
	for _, group := range groups {
		for index := group.Start; index < group.End; index++ {
			described[index].IsExcluded = true
		}
		startMerge(chunks[group.Start:group.End])
	}
	for index, info := range chunks {
		// A growing run gets its indexes when it is merged.
		isAwaitingMerge := index >= firstOpen && k.policy.IsGrowing
		if !described[index].IsExcluded && !isAwaitingMerge && k.needsIndexCheck(info) && ctx.Err() == nil {
			startMerge(chunks[index : index+1])
		}
	}
	_ = merges.Wait() // None fails.
	return hasProgressed, failures
}

// listFinalChunks also updates the dataset and the policy.
func (k *compactor) listFinalChunks(ctx context.Context, isFull bool) (chunks []*pb.ChunkInfo, _ error) {
	started := time.Now()
	dataset, err := k.client.GetDataset(ctx, k.name)
	if err != nil {
		return nil, err
	}
	if k.dataset != nil && dataset.GetFinalizedKey() != k.dataset.GetFinalizedKey() {
		k.finalizedAt = started
	}
	k.dataset, k.policy.IsGrowing = dataset, k.options.Watch && time.Since(k.finalizedAt) < settleTime
	if dataset.FinalizedKey == nil {
		return nil, fmt.Errorf("dataset %q: %w", k.name, ErrNoFinalizedKey)
	}
	keys := &pb.KeyRange{Start: k.openKey, End: dataset.GetFinalizedKey()}
	if isFull {
		keys.Start = math.MinInt64
	}
	if keys.Start >= keys.End {
		return nil, nil
	}
	isListed := map[uint64]bool{}
	for info, err := range k.client.ListChunks(ctx, k.name, keys) {
		if err != nil {
			return nil, err
		}
		// Two pages can both have a chunk that was merged in between.
		if info.Chunk.End <= keys.End && (len(chunks) == 0 || chunks[len(chunks)-1].Chunk.End <= info.Chunk.Start) {
			chunks, isListed[info.Version] = append(chunks, info), true
		}
	}
	if isFull {
		k.nextFullPass = time.Now().Add(fullPassFactor * time.Since(started))
		maps.DeleteFunc(k.known, func(version uint64, _ knownVersion) bool { return !isListed[version] })
	}
	return chunks, nil
}

// describeChunks assumes that a chunk whose bytes it has not read has the layout of its predecessor.
func (k *compactor) describeChunks(chunks []*pb.ChunkInfo) []compaction.Chunk {
	described := make([]compaction.Chunk, len(chunks))
	for index, info := range chunks {
		chunk, known := info.Chunk, k.known[info.Version]
		layout := cmp.Or(known.layout, uint64(chunk.Format))
		if known.layout == 0 && index > 0 && chunks[index-1].Chunk.Format == chunk.Format {
			layout = described[index-1].Layout
		}
		isYoung := info.CorrectionAgeSeconds != nil && info.GetCorrectionAgeSeconds() < k.options.MinAge.Seconds()
		described[index] = compaction.Chunk{
			Start: chunk.Start, End: chunk.End, Size: chunk.Size, Layout: layout,
			IsExcluded: isYoung || time.Now().Before(known.excludedUntil) ||
				chunk.Format != format.JSONLines && !format.HasSchema(chunk.Format),
		}
	}
	// The chunks before the first known layout of their format are assumed to have that one.
	for index := len(chunks) - 2; index >= 0; index-- {
		if chunk := chunks[index].Chunk; described[index].Layout == uint64(chunk.Format) &&
			chunks[index+1].Chunk.Format == chunk.Format {
			described[index].Layout = described[index+1].Layout
		}
	}
	return described
}

func (k *compactor) updateKnownVersion(info *pb.ChunkInfo, update func(*knownVersion)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	known := k.known[info.Version]
	update(&known)
	k.known[info.Version] = known
}

func (k *compactor) describeIndexes() string { return fmt.Sprint(k.dataset.GetIndexes()) }

func (k *compactor) needsIndexCheck(info *pb.ChunkInfo) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return info.Chunk.Format == format.Zip && len(k.dataset.GetIndexes()) > 0 &&
		k.known[info.Version].checkedIndexes != k.describeIndexes()
}

// lacksIndexes reads only the chunk's directory and the headers of its indexes.
func (k *compactor) lacksIndexes(ctx context.Context, info *pb.ChunkInfo) (bool, error) {
	file := k.client.openOriginFile(ctx, info)
	lacksIndexes, err := compaction.LacksIndexes(io.NewSectionReader(file, 0, file.Size()), k.dataset)
	if !lacksIndexes && err == nil {
		k.updateKnownVersion(info, func(known *knownVersion) { known.checkedIndexes = k.describeIndexes() })
	}
	return lacksIndexes, err
}
