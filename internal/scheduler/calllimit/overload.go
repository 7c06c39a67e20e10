package calllimit

import (
	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// NewOverloadError returns an error that the caller retries after a longer delay than it would a failure.
func NewOverloadError(format string, values ...any) *connect.Error {
	detail, _ := connectproto.NewErrorDetail(&pb.Overload{}) // It has no fields.
	return connect.Errorf(connect.CodeUnavailable, format, values...).WithDetail(detail)
}
