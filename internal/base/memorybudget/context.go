package memorybudget

import "context"

// Account charges the large buffers of one caller. It is not safe for concurrent use.
type Account interface {
	// ResizeBuffer precedes the growth of a buffer. It never fails unless newSize exceeds oldSize.
	ResizeBuffer(oldSize, newSize int) error
}

type accountKey struct{}

type unlimitedAccount struct{}

func (unlimitedAccount) ResizeBuffer(int, int) error { return nil }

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
