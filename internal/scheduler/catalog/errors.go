package catalog

import (
	"cmp"
	"errors"
	"fmt"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ErrorCode classifies the refusal of a command. The values are stored.
type ErrorCode int

// The reasons for which a command is refused.
const (
	Invalid ErrorCode = iota + 1
	NotFound
	AlreadyExists
	// Conflict means that the command contradicts the current state.
	Conflict
	// Unavailable means that the same command can succeed later.
	Unavailable
	// PermissionDenied is decided by the scheduler that receives a call.
	PermissionDenied
	// KeyConflict means that a precondition of a change does not hold. Error.Conflict describes it.
	KeyConflict
	// Stale means that the catalog has changed since the effect was resolved. The leader resolves its request again.
	Stale
)

// Error is the refusal of a command, which then has no effect.
type Error struct {
	Code    ErrorCode
	Message string
	// Conflict is nil unless Code is KeyConflict, or the request waits for a pending change. It is never modified.
	Conflict *pb.Conflict
	// isDeferral is described at IsDeferral. Code is then Unavailable.
	isDeferral bool
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with a formatted message.
func Errorf(code ErrorCode, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// HasErrorCode reports whether err is a refusal with code.
func HasErrorCode(err error, code ErrorCode) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.Code == code
}

// ExtendRefusal returns a copy of err whose message ends with suffix.
func ExtendRefusal(err error, suffix string) error {
	refusal, isRefusal := errors.AsType[*Error](err)
	if !isRefusal {
		return err
	}
	return &Error{Code: refusal.Code, Message: refusal.Message + suffix, Conflict: refusal.Conflict}
}

// GetConflict returns nil unless err is a conflict of keys.
func GetConflict(err error) *pb.Conflict {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && refusal.Code == KeyConflict {
		return cmp.Or(refusal.Conflict, &pb.Conflict{})
	}
	return nil
}
