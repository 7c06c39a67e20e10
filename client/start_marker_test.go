package client

import (
	"bytes"
	"context"
	"os"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRecompressedFileFindsItsMarker(t *testing.T) {
	cluster := &Client{}
	cluster.config.credentialsDirectory = t.TempDir()
	for index, rows := range []string{`{"key":1}`, `{"key":1}`, `{"key":2}`} {
		var buffer bytes.Buffer
		writer := gzip.NewWriter(&buffer)
		writer.ModTime = time.Unix(int64(index+1), 0)
		_, err := writer.Write([]byte(rows))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		marker := cluster.openPutMarker(t.Context(), "events", Object{End: 10, Content: bytes.NewReader(buffer.Bytes()), Size: int64(buffer.Len())}, PutOptions{})
		marker.recordOutcome(t.Context(), ErrUnavailable)
		assert.Equal(t, index == 1, marker.isRerun, index)
	}
}

// slowDecompressionReader delays the reads of a decompressor, which are smaller than those of computeSHA256.
type slowDecompressionReader struct{ *bytes.Reader }

func (r slowDecompressionReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == 4096 {
		time.Sleep(markerTimeout / 5)
	}
	return r.Reader.ReadAt(buffer, offset)
}

func TestCompressedFileHasAMarkerBeforeItsDecompressionEnds(t *testing.T) {
	cluster := &Client{}
	cluster.config.credentialsDirectory = t.TempDir()
	var buffer bytes.Buffer
	writer, err := gzip.NewWriterLevel(&buffer, gzip.NoCompression)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, 1<<20))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	content := bytes.NewReader(buffer.Bytes())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	first := cluster.openPutMarker(ctx, "events", Object{End: 10, Content: slowDecompressionReader{content}, Size: content.Size()}, PutOptions{})
	first.recordOutcome(ctx, ErrUnavailable)

	rerun := cluster.openPutMarker(t.Context(), "events", Object{End: 10, Content: content, Size: content.Size()}, PutOptions{})
	assert.WithinDuration(t, first.startedAt, rerun.getStartTime(), 0)
	rerun.recordOutcome(t.Context(), nil)
	entries, err := os.ReadDir(cluster.config.credentialsDirectory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func TestRerunIsCheckedByTheClientUnderAnEarlierLeader(t *testing.T) {
	firstRun, keys := ChangeOptions{StartedAt: time.Now().Add(-time.Hour)}, &pb.KeyRange{End: 10}
	for submittedAt, isRefused := range map[int64]bool{0: true, time.Now().UnixMilli(): true, firstRun.StartedAt.UnixMilli() - 1: false} {
		cluster := newTestClient(t, serveSchedulers(t, mockScheduler{
			changes: []*pb.Change{{Id: 1, AddedCount: 1, RemovedCount: 1, SubmittedAtUnixMilliseconds: submittedAt}},
			submitChange: func(context.Context, *pb.SubmitChangeRequest) (*pb.Change, error) {
				return &pb.Change{RemovedCount: 1}, nil
			},
		}))
		cluster.config.credentialsDirectory = t.TempDir()
		cluster.openSubmissionMarker("events", hashChunks(nil, []*pb.KeyRange{keys}), firstRun)
		cluster.openSubmissionMarker("events", hashChunks(buildChunks(1), nil), firstRun)
		_, deletionErr := cluster.Delete(t.Context(), "events", keys, ChangeOptions{})
		_, importErr := cluster.Import(t.Context(), "events", buildChunks(1), ImportOptions{ChangeOptions: ChangeOptions{AllowShrink: true}})
		for _, err := range []error{deletionErr, importErr} {
			if isRefused {
				assert.ErrorContains(t, err, "cannot be ordered with change 1")
			} else {
				assert.NoError(t, err)
			}
		}
	}
}

func TestReorderedChunksFindTheirMarker(t *testing.T) {
	chunks := buildChunks(2)
	assert.Equal(t, hashChunks(chunks, nil), hashChunks([]*pb.ChunkSpec{chunks[1], chunks[0]}, nil))
}

// rerunAfterClockStep repeats an import that failed an hour ago, while the client's clock was ahead by
// clockLead. Its chunk was corrected half an hour ago.
func rerunAfterClockStep(t *testing.T, clockLead time.Duration, rerunChunks []*pb.ChunkSpec) error {
	cluster := newTestClient(t, serveSchedulers(t, mockScheduler{
		changes: []*pb.Change{{Id: 1, AddedCount: 1, RemovedCount: 1, SubmittedAtUnixMilliseconds: time.Now().Add(-time.Hour / 2).UnixMilli()}},
		submitChange: func(context.Context, *pb.SubmitChangeRequest) (*pb.Change, error) {
			return &pb.Change{RemovedCount: 1}, nil
		},
	}))
	cluster.config.credentialsDirectory = t.TempDir()
	chunks := buildChunks(1)
	cluster.openSubmissionMarker("events", hashChunks(chunks, nil), ChangeOptions{StartedAt: time.Now().Add(clockLead - time.Hour)}, chunks...)
	_, err := cluster.Submit(t.Context(), "events", rerunChunks, ChangeOptions{AllowShrink: true})
	return err
}

func TestMarkerWithAFutureTimeKeepsACorrection(t *testing.T) {
	for _, rerunChunks := range [][]*pb.ChunkSpec{buildChunks(1), buildChunks(2)} {
		assert.ErrorContains(t, rerunAfterClockStep(t, 2*time.Hour, rerunChunks), "cannot be ordered with change 1")
	}
}

func TestMarkerOfAFastClockKeepsACorrectionAfterItsTimeHasPassed(t *testing.T) {
	testenv.ExpectFailure(t, "the rerun replaced the correction")
	assert.Error(t, rerunAfterClockStep(t, 45*time.Minute, buildChunks(1)), "the rerun replaced the correction")
}
