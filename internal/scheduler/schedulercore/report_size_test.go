package schedulercore_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestForwardedReportHasBoundedSize(t *testing.T) {
	h, text := newHarness(t, 1), strings.Repeat("x", 1<<20)
	report := &pb.WorkerReport{
		Session: 1, Incarnation: h.workers[0].incarnation, DiskError: text,
		Progress: []*pb.DownloadProgress{{Error: text}}, Failures: []*pb.DownloadFailure{{Message: text}},
	}
	h.core.ReceiveWorkerReport(0, report, h.now)
	require.NoError(t, h.closed[0])
	assert.Less(t, proto.Size(report), 2000)

	report = proto.CloneOf(report)
	report.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 900, protowire.BytesType), make([]byte, 3<<20)))
	h.core.ReceiveWorkerReport(0, report, h.now)
	assert.ErrorContains(t, h.closed[0], "bytes, expected at most")
}
