package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// minDownloadPartSize keeps a small base in one request.
const minDownloadPartSize = 8 << 20

// replacedChunks are the visible chunks that overlap keys.
type replacedChunks struct {
	keys *pb.KeyRange
	// listChunks calls the scheduler only once. Its result must not be modified.
	listChunks func() ([]*pb.ChunkInfo, error)
}

func (c *Client) newReplacedChunks(ctx context.Context, dataset string, keys *pb.KeyRange) replacedChunks {
	return replacedChunks{keys, sync.OnceValues(func() (chunks []*pb.ChunkInfo, _ error) {
		for info, err := range c.ListChunks(ctx, dataset, keys) {
			if err != nil {
				return nil, err
			}
			chunks = append(chunks, info)
		}
		return chunks, nil
	})}
}

// findBases returns the replaced chunks that the patch should refer to.
func (j *patchJob) findBases(ctx context.Context) ([]*originFile, error) {
	replaced, err := j.replaced.listChunks()
	if err != nil {
		return nil, err
	}
	if len(replaced) == 0 {
		return nil, errNothingReplaced
	}
	var bases []*originFile
	for _, info := range selectBases(slices.Clone(replaced), j.replaced.keys, int(j.dataset.Replicas)) {
		bases = append(bases, j.client.openOriginFile(ctx, info))
	}
	return bases, nil
}

// selectBases starts with the chunk that has the most bytes inside keys. A worker needs
// every base of a patch, so it adds another only if replicaCount workers hold them all.
func selectBases(replaced []*pb.ChunkInfo, keys *pb.KeyRange, replicaCount int) []*pb.ChunkInfo {
	slices.SortStableFunc(replaced, func(a, b *pb.ChunkInfo) int {
		return cmp.Compare(replacement.EstimateBytesInRange(b.Chunk, keys), replacement.EstimateBytesInRange(a.Chunk, keys))
	})
	bases, holders := []*pb.ChunkInfo{replaced[0]}, listHolders(replaced[0])
	for _, candidate := range replaced[1:min(len(replaced), patch.MaxBaseCount)] {
		common := slices.DeleteFunc(listHolders(candidate), func(worker string) bool { return !slices.Contains(holders, worker) })
		if len(common) >= replicaCount {
			bases, holders = append(bases, candidate), common
		}
	}
	return bases
}

func listHolders(info *pb.ChunkInfo) (workers []string) {
	for _, replica := range info.Replicas {
		if replica.State == pb.ReplicaState_REPLICA_STATE_LISTED {
			workers = append(workers, replica.Worker)
		}
	}
	return workers
}

// openBase returns the caller's copy of base, or else downloads it.
func (j *patchJob) openBase(ctx context.Context, base *originFile) (localFile, error) {
	for _, candidate := range j.options.Bases {
		file, err := decompressRows(ctx, candidate, base.chunk.Format, base.chunk.Size, io.Discard)
		if err == nil && base.hasSameBytes(ctx, file) {
			return file, nil
		}
		file.close()
	}
	j.result.DownloadedBaseCount++
	return base.downloadCopy()
}

// originFile reads the object of a version by range requests, until ctx ends. It does
// not retry, because a patch is optional.
type originFile struct {
	ctx    context.Context
	client *Client
	chunk  *pb.ChunkSpec
	getURL func() (string, error)
}

func (c *Client) openOriginFile(ctx context.Context, info *pb.ChunkInfo) *originFile {
	return &originFile{ctx: ctx, client: c, chunk: info.Chunk, getURL: sync.OnceValues(func() (string, error) {
		response, err := callScheduler(ctx, c, schedulerService.GetChunkURL, &pb.GetChunkURLRequest{Version: info.Version})
		return response.GetUrl(), err
	})}
}

func (f *originFile) hasSameBytes(ctx context.Context, file File) bool {
	if file.Size() != f.Size() {
		return false
	}
	digest, err := computeSHA256(ctx, file)
	return err == nil && digest == f.chunk.Sha256
}

// getSampleSource prefers a candidate of the same size. It does not hash it, so that a
// rewrite is recognized early.
func (f *originFile) getSampleSource(candidates []File) File {
	for _, candidate := range candidates {
		if candidate.Size() == f.Size() {
			return candidate
		}
	}
	return f
}

// hasWrongSampleSource detects a local file that has only the size of base, as another chunk
// of fixed-width rows does.
func (j *patchJob) hasWrongSampleSource(base *originFile) bool {
	source := base.getSampleSource(j.options.Bases)
	if source == File(base) {
		return false
	}
	localPrefix, localError := format.ReadPrefix(source)
	originPrefix := make([]byte, len(localPrefix))
	_, originError := base.ReadAt(originPrefix, 0)
	return localError == nil && originError == nil && !bytes.Equal(localPrefix, originPrefix)
}

func (f *originFile) Size() int64 { return f.chunk.Size }

// ReadAt requires a range inside the object.
func (f *originFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.readRange(f.ctx, offset, int64(len(buffer)), func(body io.Reader) (err error) {
		count, err = io.ReadFull(body, buffer)
		return err
	})
	return count, err
}

func (f *originFile) downloadCopy() (localFile, error) {
	temporary, err := tempfile.Create()
	if err != nil {
		return localFile{}, err
	}
	group, ctx := errgroup.WithContext(f.ctx)
	partSize := max(minDownloadPartSize, f.Size()/maxConcurrentTransfers+1)
	for offset := int64(0); offset < f.Size(); offset += partSize {
		length := min(partSize, f.Size()-offset)
		group.Go(func() error {
			return f.readRange(ctx, offset, length, func(body io.Reader) error {
				_, err := io.CopyN(io.NewOffsetWriter(temporary, offset), body, length)
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		_ = temporary.Close()
		return localFile{}, err
	}
	return wrapTemporaryFile(temporary, f.Size()), nil
}

func (f *originFile) readRange(ctx context.Context, offset, length int64, consume func(body io.Reader) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("read the replaced chunk %s: %w", f.chunk.Url, err)
		}
	}()
	url, err := f.getURL()
	if err != nil {
		return err
	}
	request, err := newDownloadRequest(ctx, url)
	if err != nil {
		return err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	response, err := f.client.sendToOrigin(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if offset > 0 && response.StatusCode != http.StatusPartialContent {
		return fmt.Errorf("the origin answered a range request with %s", response.Status)
	}
	return consume(response.Body)
}
