package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneBadEngineNeitherFailsNorForgesAnAgreedAnswer(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 3, "heartbeat_interval=1s")
	var badStatus, badAnswerCount atomic.Int64
	for index, worker := range dev.listNodes("worker") {
		engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			answer := "correct\n"
			if index == 0 {
				answer = "forged\n"
				badAnswerCount.Add(1)
				writer.WriteHeader(int(badStatus.Load()))
			}
			_, _ = io.WriteString(writer, answer)
		}))
		t.Cleanup(engine.Close)
		killNode(t, worker)
		w.startNode(&worker, "--engine-url", engine.URL)
		waitUntilNodeIsReady(t, worker)
	}
	queryUntilBadAnswers := func(status int64, parameters string) {
		badStatus.Store(status)
		badAnswerCount.Store(0)
		waitUntil(t, "the bad engine has answered", func() bool {
			response, err := httpClient.Post(dev.getNode("gateway-1").URL+"/v1/datasets/events/query"+parameters, "text/plain", nil)
			require.NoError(t, err)
			defer response.Body.Close()
			answer, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Equal(t, "correct\n", string(answer))
			return badAnswerCount.Load() >= 3
		})
	}
	queryUntilBadAnswers(http.StatusOK, "")
	waitUntil(t, "status names the outvoted worker", func() bool { return strings.Contains(w.runCommand("status --json"), "outvoted") })
	queryUntilBadAnswers(http.StatusBadRequest, "")
	queryUntilBadAnswers(http.StatusBadRequest, "?require_agreement=false")
}
