package fastpath

import (
	"errors"
	"io"
	"iter"
	"net/http"
	"runtime/debug"
	"sync"

	"github.com/valyala/fasthttp"
)

// maxIdleExchanges bounds the coroutines that outlive a burst of requests.
const maxIdleExchanges = 256

// exchange calls the handler as a coroutine, because an http.Handler writes its
// body, and fasthttp asks for the body only after its own handler has returned.
// The coroutine is suspended once the header is final. It serves many requests in turn.
type exchange struct {
	listener  *Listener
	converter requestConverter
	request   *http.Request
	response  response

	resume func() (struct{}, bool)
	stop   func()
}

func newExchange(listener *Listener) *exchange {
	x := &exchange{listener: listener}
	x.resume, x.stop = iter.Pull(func(yield func(struct{}) bool) {
		x.response.awaitBody = func() { yield(struct{}{}) }
		hasRequest := true
		for hasRequest {
			x.callHandler()
			hasRequest = yield(struct{}{})
		}
	})
	return x
}

// handleRequest is the fasthttp.RequestHandler.
func (l *Listener) handleRequest(fast *fasthttp.RequestCtx) {
	c, x := fast.Conn().(*connection), l.exchanges.acquire(l)
	x.request = x.converter.convertRequest(c.ctx, &fast.Request.Header)
	if x.request == nil {
		x.release()
		return
	}
	x.request.RemoteAddr, x.request.TLS = c.remoteAddress, c.tlsState
	c.acceptRequest()
	x.response.reset(c, &fast.Response.Header, fast.IsHead())
	x.resume()
	fast.SetBodyStream(x, int(x.response.declaredSize))
}

func (x *exchange) callHandler() {
	c := x.response.connection
	defer x.response.finish()
	defer func() {
		value := recover()
		if value == nil {
			return
		}
		// No later byte reaches the client, so the answer cannot look complete.
		c.output.err = http.ErrAbortHandler
		if value != http.ErrAbortHandler { //nolint:errorlint // net/http compares likewise.
			x.listener.server.ErrorLog.Printf("http: panic serving %s: %v\n%s", c.remoteAddress, value, debug.Stack())
		}
	}()
	x.listener.server.Handler.ServeHTTP(&x.response, x.request)
}

// SupportsBodyWriteTo implements fasthttp.BodyWriterTo.
func (x *exchange) SupportsBodyWriteTo() bool { return true }

// Read is required of a body stream, but fasthttp calls WriteTo instead.
func (x *exchange) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// WriteTo runs the rest of the handler.
func (x *exchange) WriteTo(body io.Writer) (int64, error) {
	x.response.body = body
	x.resume()
	return x.response.writtenSize, x.response.connection.output.err
}

// Close is fasthttp's last call, and its only one if the response has no body.
func (x *exchange) Close() (err error) {
	if x.response.body == nil {
		_, err = x.WriteTo(io.Discard)
	}
	x.release()
	return err
}

func (x *exchange) release() {
	x.response.reset(nil, nil, false)
	x.listener.exchanges.release(x)
}

// exchangePool is not a sync.Pool, which would leak the coroutines that it drops.
type exchangePool struct {
	mutex    sync.Mutex
	idle     []*exchange
	isClosed bool
}

func (p *exchangePool) acquire(listener *Listener) *exchange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return newExchange(listener)
	}
	x := p.idle[last]
	p.idle = p.idle[:last]
	return x
}

func (p *exchangePool) release(x *exchange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleExchanges {
		x.stop()
		return
	}
	p.idle = append(p.idle, x)
}

func (p *exchangePool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, x := range p.idle {
		x.stop()
	}
	p.idle, p.isClosed = nil, true
}
