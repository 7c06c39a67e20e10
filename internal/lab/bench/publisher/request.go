package publisher

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/minio/crc64nvme"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// AddObjects puts a change's objects into the store and into the history.
func AddObjects(change *scenario.Change, seed uint64, store *chunkdata.Store, log *eventlog.Log) error {
	submission := &checker.Submission{Key: change.IdempotencyKey, Dataset: change.Dataset}
	for index, chunk := range change.Add {
		object := chunkdata.Object{Chunk: chunk, Seed: seed}
		if err := object.Validate(); err != nil {
			return fmt.Errorf("dataset %q: %w", change.Dataset, err)
		}
		recorded := checker.Object{ID: int64(chunk.Object), Start: chunk.Start, End: chunk.End, Size: chunk.Size, MaxKeyGap: object.GetMaxKeyGap()}
		switch {
		case change.Reverted != nil:
			object.Base = store.Get(chunk.Content)
		case change.IsEdit():
			object.DrawEdit(store.Get(change.Remove[index].Content), change.ChangedFraction)
		}
		if object.Base != nil {
			recorded.Base, recorded.EditedKeys = int64(object.Base.Object), object.ListEditedKeys()
		}
		store.Add(object)
		submission.Objects = append(submission.Objects, recorded)
	}
	log.Record(checker.Event{Submission: submission})
	return nil
}

// buildRequest hashes a change's objects, and stores the patches of an edit in the origin.
func (p *Publisher) buildRequest(ctx context.Context, change *scenario.Change) (*pb.ChangeRequest, error) {
	var group errgroup.Group
	request := change.BuildRequest(func(chunk scenario.Chunk, spec *pb.ChunkSpec) {
		p.hashSlots <- struct{}{}
		group.Go(func() error {
			defer func() { <-p.hashSlots }()
			return p.describeObject(ctx, p.config.Store.Get(chunk.Object), spec)
		})
	})
	return request, group.Wait()
}

func (p *Publisher) describeObject(ctx context.Context, object *chunkdata.Object, spec *pb.ChunkSpec) error {
	spec.Url, spec.Format = httporigin.GetObjectURL(p.config.OriginURL, *object), pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
	crc := crc64nvme.New()
	described, _, err := parts.Describe(ctx, parts.Object{
		Chunk:    spec,
		Stream:   io.TeeReader(object.NewReader(), crc),
		Content:  object,
		KeyField: "key",
		PartSize: p.partSize.Load(),
	})
	if err != nil {
		return fmt.Errorf("describe object %d: %w", object.Object, err)
	}
	proto.Merge(spec, described)
	digest, _ := hex.DecodeString(spec.Sha256) // Describe has encoded it.
	p.config.Origin.SetChecksums(*object, httporigin.Checksums{CRC: crc.Sum64(), SHA256: digest})
	spec.ValidatedKeys = format.DescribeKeys(spec, "key")
	if object.Base == nil {
		return nil
	}
	var encoded bytes.Buffer
	if err := patch.Encode(ctx, &encoded, object.NewReader(), []patch.File{object.Base.NewReader()}); err != nil {
		return fmt.Errorf("encode the patch of object %d: %w", object.Object, err)
	}
	spec.Patch = &pb.Patch{
		BaseSha256: []string{object.Base.ComputeSHA256()},
		Url:        spec.Url + p.config.Origin.AddPatch(*object, encoded.Bytes()), Size: int64(encoded.Len()),
	}
	return nil
}
