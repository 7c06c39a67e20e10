package gateway

import (
	"io"
	"net/http"
	"time"
)

// maxDiscardedBodySize and shortResponseTimeout limit the reading of a refused body.
const maxDiscardedBodySize = 256 << 20

// refuseLargeBody sends the whole refusal at once, and then discards the body. Many clients read a response only after
// their last byte, and closing the connection with unread bytes would reset it.
func refuseLargeBody(writer http.ResponseWriter, request *http.Request, failure *problem) {
	if request.ProtoMajor > 1 {
		failure.write(writer)
		return
	}
	controller := http.NewResponseController(writer)
	// Each failure below means that the client has gone, or has exceeded a limit.
	_ = controller.EnableFullDuplex()
	writer.Header().Set("Connection", "close")
	failure.write(writer)
	_ = controller.Flush()
	_ = controller.SetReadDeadline(time.Now().Add(shortResponseTimeout))
	_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBodySize)
}
