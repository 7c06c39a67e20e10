package calllimit

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

func TestCallLimitIsPerName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finish := make(chan struct{})
		handle := LimitCalls(2, apicall.GetCaller)(func(context.Context, connect.Spec, connect.ServerStream) error { <-finish; return nil })
		callAs := func(name string) error {
			return handle(apicall.WithCaller(t.Context(), pki.Identity{Name: name}), connect.Spec{}, nil)
		}
		var calls sync.WaitGroup
		for _, name := range []string{"a", "a", "b", "b"} {
			calls.Go(func() { assert.NoError(t, callAs(name)) })
		}
		synctest.Wait()
		assert.ErrorContains(t, callAs("a"), "limit of 2 concurrent calls")
		close(finish)
		calls.Wait()
		assert.NoError(t, callAs("a"))
	})
}

func TestOneAddressCannotTakeAllConcurrentJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		handler := LimitIdentityCalls(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/blocking" {
				<-release
			}
		}))
		sendRequest := func(address, path string) int {
			request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, nil), httptest.NewRecorder()
			request.RemoteAddr = address
			request.Header.Set("Content-Type", "application/proto")
			handler.ServeHTTP(recorder, request)
			return recorder.Code
		}
		for range maxIdentityCalls {
			go sendRequest("127.0.0.1:1", "/blocking")
		}
		synctest.Wait()
		assert.Equal(t, http.StatusServiceUnavailable, sendRequest("127.0.0.1:2", "/"))
		assert.Equal(t, http.StatusOK, sendRequest("127.0.0.2:1", "/"))
		close(release)
		synctest.Wait()
		assert.Equal(t, http.StatusOK, sendRequest("127.0.0.1:2", "/"))
	})
}
