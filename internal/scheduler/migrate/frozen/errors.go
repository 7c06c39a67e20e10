package frozen

import "fmt"

// ErrorCode classifies the refusal of a command.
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
)

// Error is the refusal of a command, which then has no effect.
type Error struct {
	Code    ErrorCode
	Message string
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with a formatted message.
func Errorf(code ErrorCode, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
