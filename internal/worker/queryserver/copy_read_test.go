package queryserver_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

func TestSchedulersReadOfACopyIsChargedAsAnUploadToAPeer(t *testing.T) {
	object, chargedBytes := generateRows(0, 1000), 0
	f := newFixture(t, queryserver.Config{GetCaller: getCaller, WaitPeerBudget: func(_ context.Context, count int) (int, error) {
		chargedBytes += count
		return count, nil
	}}, object)
	assert.Equal(t, object, f.sendRequest(http.MethodGet, "1", "", "Role", "scheduler").Body.String())
	assert.Equal(t, object, f.sendRequest(http.MethodGet, "1", "", "Role", "gateway", workerapi.CopyReadField, "1").Body.String())
	assert.Zero(t, chargedBytes, "an audit or a query is charged")
	assert.Equal(t, object, f.sendRequest(http.MethodGet, "1", "", "Role", "scheduler", workerapi.CopyReadField, "1").Body.String())
	assert.Equal(t, len(object), chargedBytes)
}
