package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyANewerReportOfItsProcessEndsTheWaitForASilentGateway(t *testing.T) {
	const silentSequence = 1000
	for name, test := range map[string]struct {
		gatewayName         string
		sequence            uint64
		hasQuery, isDropped bool
	}{
		"the process returns":              {"gateway", silentSequence + 1, false, true},
		"the process returns with a query": {"gateway", silentSequence + 1, true, false},
		"a delayed report arrives":         {"gateway", silentSequence - 100, false, false},
		"another process has its name":     {"gateway", 1 << 40, false, false},
		"another gateway has its sequence": {"other", silentSequence + 1, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			sendReport := func(gatewayName string, sequence, oldestReadable uint64) {
				report := &pb.GatewayReport{Name: gatewayName, Sequence: sequence, Applied: h.machine.State().Number(), OldestReadable: oldestReadable}
				h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
			}
			number := h.machine.State().Number()
			isDropped := h.deleteChunk()
			h.runFor(h.machine.State().Retention() - 10*time.Second)
			sendReport("gateway", silentSequence, number)
			h.runFor(time.Minute)
			require.False(t, isDropped())
			for index := range uint64(30) {
				if !test.hasQuery {
					number = h.machine.State().Number()
				}
				sendReport(test.gatewayName, test.sequence+index, number)
				h.runFor(time.Second)
			}
			require.Equal(t, test.isDropped, isDropped())
		})
	}
}
