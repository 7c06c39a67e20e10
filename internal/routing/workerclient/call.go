package workerclient

import (
	"context"
	"io"
	"math/bits"
	"os"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

// minBodyBuffer doubles with each index of bodyBuffers, up to frames.MaxBodySize.
const minBodyBuffer = 8 << 10

var bodyBuffers [4]sync.Pool

func getSizeClass(size int) int { return bits.Len(uint(max(size-1, 0) / minBodyBuffer)) }

// answer is one frame, or the failure of its connection.
type answer struct {
	status int
	// unread is a part of buffer.
	buffer *[]byte
	unread []byte
	err    error
}

func newAnswer(header frames.AnswerHeader) answer {
	class := getSizeClass(header.Size)
	buffer, isPooled := bodyBuffers[class].Get().(*[]byte)
	if !isPooled {
		buffer = new(make([]byte, minBodyBuffer<<class))
	}
	return answer{status: header.Status, buffer: buffer, unread: (*buffer)[:header.Size]}
}

func (a *answer) release() {
	if a.buffer != nil {
		bodyBuffers[getSizeClass(len(*a.buffer))].Put(a.buffer)
	}
}

var calls = sync.Pool{New: func() any { return &call{result: make(chan answer, 1)} }}

// call is an Exchange in one slot of a multiplexer. Its header and body arrive together.
type call struct {
	multiplexer        *multiplexer
	slot               uint8
	isSent, isAnswered bool
	result             chan answer
	timer              *time.Timer
	deadline           time.Time
	cancelled          <-chan struct{}
	answer             answer
	response           httpcodec.Response
}

func (c *call) SendProofRequest(request workerapi.Request) error {
	c.isSent = true
	c.multiplexer.sendRequest(c.slot, request)
	return nil
}

func (c *call) SetDeadline(deadline time.Time)    { c.deadline = deadline }
func (c *call) AbortOnCancel(ctx context.Context) { c.cancelled = ctx.Done() }

func (c *call) StopWatching() bool {
	c.cancelled = nil
	return true
}

func (c *call) AwaitHeader() error {
	var expired <-chan time.Time
	if !c.deadline.IsZero() {
		if c.timer == nil {
			c.timer = time.NewTimer(time.Until(c.deadline))
		} else {
			c.timer.Reset(time.Until(c.deadline))
		}
		defer c.timer.Stop()
		expired = c.timer.C
	}
	select {
	case c.answer = <-c.result:
		c.isAnswered = true
		return c.answer.err
	case <-expired:
		return os.ErrDeadlineExceeded
	case <-c.cancelled:
		return context.Canceled
	}
}

// AwaitHeaderOrLoss relies on Dial, which has set the timeout for the whole connection.
func (c *call) AwaitHeaderOrLoss() error { return c.AwaitHeader() }

// MayBeStale is true for any failure of the connection, since another call may have caused it.
func (c *call) MayBeStale() bool { return c.answer.err != nil }

func (c *call) ReadResponse() (*httpcodec.Response, error) {
	c.response = httpcodec.Response{StatusCode: c.answer.status, ContentLength: int64(len(c.answer.unread))}
	return &c.response, nil
}

func (c *call) HasBufferedBody() bool { return true }

func (c *call) Read(buffer []byte) (int, error) {
	count := copy(buffer, c.answer.unread)
	if c.answer.unread = c.answer.unread[count:]; len(c.answer.unread) == 0 {
		return count, io.EOF
	}
	return count, nil
}

func (c *call) Release() {
	if !c.isAnswered {
		c.multiplexer.abandonCall(c)
		if len(c.result) > 0 {
			c.answer = <-c.result
		}
	}
	c.answer.release()
	*c = call{result: c.result, timer: c.timer}
	calls.Put(c)
}
