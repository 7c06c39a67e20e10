package worker

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

func TestRunningQueryOutlastsALoweredDuration(t *testing.T) {
	const loweredDuration = time.Second
	f := newFixture(t)
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(2 * loweredDuration)
		_, _ = io.WriteString(writer, "answer")
	}))
	defer engine.Close()
	w := f.createWorker("worker")
	w.config.EngineURL = engine.URL
	w.startProcess()
	f.addObject(1, 100)
	f.addObject(2, 100)
	w.placeReplica(1)
	f.scheduler.commitChange(func() { f.scheduler.settings.MaxQueryDuration = loweredDuration })
	// This assignment carries the setting.
	w.placeReplica(2)

	request, err := http.NewRequest(http.MethodPost, "https://"+w.newRequest(1).Host+workerapi.GetKeyRangePath(1, workerapi.QuerySuffix, 0, 1), nil)
	require.NoError(t, err)
	status, body := sendRequest(w.gateway, request)
	assert.Equal(t, http.StatusOK, status)
	assert.Equal(t, "answer", string(body))
}

func TestFormerQueryDurationExpires(t *testing.T) {
	var limit queryDurationLimit
	now := time.Now()
	for _, duration := range []time.Duration{time.Hour, 10 * time.Minute, time.Second} {
		limit.setDuration(duration, time.Minute, now)
	}
	assert.Equal(t, time.Hour, limit.getRemainder(now))
	assert.Equal(t, time.Minute, limit.getRemainder(now.Add(time.Hour)))
	assert.Zero(t, limit.getRemainder(now.Add(2*time.Hour)))
}
