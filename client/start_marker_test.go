package client

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime"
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

// shiftBootTime gives timeLine the boot time of a clock that is ahead by clockLead, and optionally another boot ID.
func shiftBootTime(t *testing.T, timeLine string, clockLead time.Duration, hasRebooted bool) string {
	if runtime.GOOS != "linux" {
		t.Skip("a marker has a boot ID only on Linux")
	}
	var text, bootID string
	var bootNanoseconds int64
	_, err := fmt.Sscan(timeLine, &text, &bootID, &bootNanoseconds)
	require.NoError(t, err)
	if hasRebooted {
		bootID = "earlier-boot"
	}
	return fmt.Sprintf("%s %s %d", text, bootID, bootNanoseconds+clockLead.Nanoseconds())
}

// rerunAfterClockStep repeats an import that failed an hour ago, while the client's clock was ahead by
// clockLead. Its chunk was corrected half an hour ago.
func rerunAfterClockStep(t *testing.T, clockLead time.Duration, hasRebooted bool, rerunChunks []*pb.ChunkSpec) error {
	cluster := newTestClient(t, serveSchedulers(t, mockScheduler{
		changes: []*pb.Change{{Id: 1, AddedCount: 1, RemovedCount: 1, SubmittedAtUnixMilliseconds: time.Now().Add(-time.Hour / 2).UnixMilli()}},
		submitChange: func(context.Context, *pb.SubmitChangeRequest) (*pb.Change, error) {
			return &pb.Change{RemovedCount: 1}, nil
		},
	}))
	cluster.config.credentialsDirectory = t.TempDir()
	chunks := buildChunks(1)
	marker := cluster.openSubmissionMarker("events", hashChunks(chunks, nil), ChangeOptions{StartedAt: time.Now().Add(clockLead - time.Hour)}, chunks...)
	timeLine, records := readMarkerFile(marker.paths[0])
	require.NoError(t, os.WriteFile(marker.paths[0], encodeMarker(shiftBootTime(t, timeLine, clockLead, hasRebooted), records), 0o600))
	_, err := cluster.Submit(t.Context(), "events", rerunChunks, ChangeOptions{AllowShrink: true})
	return err
}

func TestMarkerWithAFutureTimeKeepsACorrection(t *testing.T) {
	for _, rerunChunks := range [][]*pb.ChunkSpec{buildChunks(1), buildChunks(2)} {
		for _, hasRebooted := range []bool{false, true} {
			assert.ErrorContains(t, rerunAfterClockStep(t, 2*time.Hour, hasRebooted, rerunChunks), "cannot be ordered with change 1")
		}
	}
}

func TestMarkerOfAFastClockKeepsACorrectionAfterItsTimeHasPassed(t *testing.T) {
	for _, rerunChunks := range [][]*pb.ChunkSpec{buildChunks(1), buildChunks(2)} {
		assert.ErrorContains(t, rerunAfterClockStep(t, 45*time.Minute, false, rerunChunks), "cannot be ordered with change 1")
	}
}

func TestMarkerOfAFastClockKeepsACorrectionAfterAReboot(t *testing.T) {
	testenv.ExpectFailure(t, "the rerun replaced the correction")
	assert.Error(t, rerunAfterClockStep(t, 45*time.Minute, true, buildChunks(1)), "the rerun replaced the correction")
}

func TestMarkerTimeMovesOnlyByABackwardStep(t *testing.T) {
	startedAt := time.Now().Add(-time.Hour).Round(0)
	for _, clockLead := range []time.Duration{-time.Minute, 0, time.Minute} {
		parsed, err := parseMarkerTime(shiftBootTime(t, formatMarkerTime(startedAt), clockLead, false))
		require.NoError(t, err)
		step := max(clockLead, 0)
		assert.WithinDuration(t, startedAt.Add(-step), parsed, step/10, "clockLead %s", clockLead)
	}
}
