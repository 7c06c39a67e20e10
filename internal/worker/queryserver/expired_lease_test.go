package queryserver_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

func TestGatewayWithoutALeaseReadsNothingAfterTheGraceWindow(t *testing.T) {
	f := newFixture(t, queryserver.Config{}, "0123456789")
	assert.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "1", "").Code)
	assert.Equal(t, http.StatusGone, f.sendRequest(http.MethodGet, "1", "", "Chunksched-Refuse-Replaced", "1").Code)
}
