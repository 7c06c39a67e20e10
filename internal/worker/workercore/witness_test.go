package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestExtendedLeaseEndsWithItsEpochOrTheOutage(t *testing.T) {
	var witness witnessState
	witness.receiveHeartbeat(&pb.Heartbeat{Position: &pb.CatalogPosition{Epoch: 1}, AcknowledgedSequence: uint64(time.Second), ExtendedLeaseNanoseconds: new(int64(time.Minute))}, time.Second)
	witness.receiveHeartbeat(&pb.Heartbeat{}, time.Second)
	resumed := resumeWitness(witness.buildReport(1, 11*time.Second), 0)
	assert.EqualValues(t, 50*time.Second, resumed.buildReport(1, 0).GetExtendedLeaseNanoseconds())
	assert.Zero(t, resumed.buildReport(2, 0).GetExtendedLeaseNanoseconds())
	resumed.receiveHeartbeat(&pb.Heartbeat{ExtendedLeaseNanoseconds: new(int64(0))}, time.Second)
	assert.Zero(t, resumed.buildReport(1, 0).GetExtendedLeaseNanoseconds())
}
