package controlbench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2/connectproto"
	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// deltaCacheSize holds the pages of a few full snapshots of 5 million chunks.
const deltaCacheSize = 4096

// deltaCache maps the hash of an encoded update to its decoding and its result.
// Every gateway receives and hashes all of its bytes, but only the first decodes
// and applies them, because a thousand snapshots would not fit in one machine.
type deltaCache = lru.Cache[uint64, *cachedUpdate]

type cachedUpdate struct {
	decodeOnce sync.Once
	update     pb.GatewayUpdate
	decodeErr  error

	mutex sync.Mutex
	// result is the outcome of applying the delta to a snapshot with baseChecksum.
	result       *snapshot.Snapshot
	baseChecksum uint64
}

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// cachingCodec is the Connect codec of one gateway's stream.
type cachingCodec struct {
	*connectproto.BinaryCodec
	cache         *deltaCache
	receivedBytes *atomic.Int64
	// unapplied maps each *pb.SnapshotDelta that the stream has received to its *cachedUpdate.
	unapplied sync.Map
}

func (c *cachingCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	update, isUpdate := message.(*pb.GatewayUpdate)
	if !isUpdate {
		return c.BinaryCodec.UnmarshalRead(ctx, source, message)
	}
	buffer := messageBuffers.Get().(*bytes.Buffer)
	defer messageBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(source); err != nil {
		return err
	}
	c.receivedBytes.Add(int64(buffer.Len()))
	hash := xxhash.Sum64(buffer.Bytes())
	entry, isCached := c.cache.Get(hash)
	if !isCached {
		entry = &cachedUpdate{}
	}
	decode := func() { entry.decodeErr = proto.Unmarshal(buffer.Bytes(), &entry.update) }
	// The first byte is the tag of the only field. Heartbeats differ between gateways.
	const deltaTag = 2<<3 | 2
	if !isCached && bytes.HasPrefix(buffer.Bytes(), []byte{deltaTag}) {
		if earlier, found, _ := c.cache.PeekOrAdd(hash, entry); found {
			entry = earlier
		}
	}
	entry.decodeOnce.Do(decode)
	if update.Update = entry.update.Update; update.GetDelta() != nil {
		c.unapplied.Store(update.GetDelta(), entry)
	}
	return entry.decodeErr
}

// applyDelta is gatewaycore.Config.Apply.
func (c *cachingCodec) applyDelta(base *snapshot.Snapshot, delta *pb.SnapshotDelta) (*snapshot.Snapshot, error) {
	value, isCached := c.unapplied.LoadAndDelete(delta)
	if !isCached {
		// It was joined from fragments.
		return base.Apply(delta)
	}
	entry := value.(*cachedUpdate)
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	baseChecksum := base.Checksum()
	if delta.Full && !base.IsPartial() {
		baseChecksum = 0
	}
	switch {
	case entry.result == nil:
		result, err := base.Apply(delta)
		if err != nil {
			return nil, err
		}
		entry.result, entry.baseChecksum, delta.Chunks, delta.ChunkColumns = result, baseChecksum, nil, nil
	case baseChecksum != entry.baseChecksum || !delta.Full && base.Number() != delta.Base:
		return nil, fmt.Errorf("delta %d does not continue snapshot %d with checksum %x", delta.Number, base.Number(), baseChecksum)
	}
	return entry.result, nil
}
