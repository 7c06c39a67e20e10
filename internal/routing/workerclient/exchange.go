package workerclient

import (
	"context"
	"io"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

// Exchange carries one request. It is a *Connection, which documents the methods, or, only
// for a Target with IsShort, a slot of a shared connection. It must not be used after Release.
type Exchange interface {
	SendProofRequest(request workerapi.Request) error
	SetDeadline(deadline time.Time)
	AbortOnCancel(ctx context.Context)
	StopWatching() bool
	AwaitHeader() error
	AwaitHeaderOrLoss() error
	MayBeStale() bool
	ReadResponse() (*httpcodec.Response, error)
	HasBufferedBody() bool
	io.Reader
	Release()
}
