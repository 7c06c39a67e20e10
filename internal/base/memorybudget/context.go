package memorybudget

import "context"

// Account charges the large buffers of one caller. It is not safe for concurrent use.
type Account interface {
	// ResizeBuffer precedes the growth of a buffer. It neither waits nor fails unless newSize exceeds oldSize.
	ResizeBuffer(oldSize, newSize int) error
	// TryResizeBuffer is ResizeBuffer without the wait, and reports whether it succeeded.
	TryResizeBuffer(oldSize, newSize int) bool
}

type accountKey struct{}

type unlimitedAccount struct{}

func (unlimitedAccount) ResizeBuffer(int, int) error   { return nil }
func (unlimitedAccount) TryResizeBuffer(int, int) bool { return true }

// WithAccount returns a context for which GetAccount returns account.
func WithAccount(ctx context.Context, account Account) context.Context {
	return context.WithValue(ctx, accountKey{}, account)
}

// GetAccount returns an account without a limit if ctx has none.
func GetAccount(ctx context.Context) Account {
	if account, ok := ctx.Value(accountKey{}).(Account); ok {
		return account
	}
	return unlimitedAccount{}
}
