package intercept

import (
	"io"
	"net/http"
	"sync"

	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// frameHandler answers the requests of a connection of package frames, one at a time, through its HTTP connection to the worker.
type frameHandler struct {
	caller           pki.Identity
	answer           answerFunc
	forward          forwardFunc
	closeConnections func()

	mutex sync.Mutex
}

func (h *frameHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	request.Host = "worker"
	response, err := h.answer(h.caller, request, h.forward)
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		h.closeConnections()
		panic(http.ErrAbortHandler)
	}
	writer.WriteHeader(response.StatusCode)
	_, _ = writer.Write(body) // A longer body becomes frames.StatusTooLong.
}

func isFrame(request *http.Request) bool {
	return request.TLS != nil && frames.IsProtocol(request.TLS.NegotiatedProtocol)
}
