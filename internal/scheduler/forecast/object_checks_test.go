package forecast_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/forecast"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestChangeThatAwaitsTheLeadersChecksIsNotBlocked(t *testing.T) {
	fixture := buildFleet(t, 6, 2, 30)
	unhashed := fixture.NewChunk(-2, -1, chunkSize)
	unhashed.Root, unhashed.Format = "", pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED
	moved := fixture.Version(1).ToSpec()
	moved.Url += ".moved"
	fixture.Put(unhashed)
	fixture.Put(moved)
	assert.Zero(t, runForecast(t, fixture, forecast.Request{}).BlockedChanges)
}
