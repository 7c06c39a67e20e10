package e2e

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// forwardUntilCancelled returns an address that leads to target until ctx ends.
func forwardUntilCancelled(ctx context.Context, t *testing.T, target string) string {
	listener := listenOnLoopback(t)
	forward := func(client net.Conn) {
		defer client.Close()
		server, err := new(net.Dialer).DialContext(ctx, "tcp", target)
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { server.Close() })
		go func() { _, _ = io.Copy(server, client) }()
		_, _ = io.Copy(client, server)
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forward(client)
		}
	}()
	return listener.Addr().String()
}

func TestCutOffGatewayMarksAnswersStaleAndBecomesUnready(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 3, "heartbeat_interval=1s")
	ctx, cutOff := context.WithCancel(t.Context())
	defer cutOff()
	var addresses []string
	for _, scheduler := range dev.listNodes("scheduler") {
		addresses = append(addresses, forwardUntilCancelled(ctx, t, getAddress(scheduler)))
	}
	gateway := dev.getNode("gateway-1")
	killNode(t, gateway)
	gateway.Command[slices.Index(gateway.Command, "--schedulers")+1] = strings.Join(addresses, ",")
	w.startNode(&gateway)
	waitUntilNodeIsReady(t, gateway)

	cutOff()
	waitUntilNotReady(t, gateway, "cut off")
	requireRevision(t, gateway, 0)
	response, err := httpClient.Get(gateway.URL + "/v1/datasets/events/rows")
	require.NoError(t, err)
	response.Body.Close()
	assert.Equal(t, "true", response.Header.Get("Chunksched-Stale"))

	// Without schedulers, no other gateway is better.
	for _, scheduler := range dev.listNodes("scheduler") {
		killNode(t, scheduler)
	}
	waitUntilNodeIsReady(t, gateway)
}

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
