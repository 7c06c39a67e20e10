package submission

import (
	"strings"

	"golang.org/x/sync/singleflight"
)

// submissionGroup makes a retry wait for the attempt that is still being committed.
// Otherwise each retry would write the requests to the log again, and slow the others.
type submissionGroup struct{ calls singleflight.Group }

// commitOnce calls answer and returns submissions, or returns those of a call in progress with
// equal receipt keys. The callers must not modify them.
func (g *submissionGroup) commitOnce(submissions []*submission, answer func() error) ([]*submission, error) {
	if !hasAllKeys(submissions) {
		return submissions, answer()
	}
	var key strings.Builder
	for _, s := range submissions {
		key.Write(s.call.GetReceiptKey())
	}
	answered, err, _ := g.calls.Do(key.String(), func() (any, error) { return submissions, answer() })
	return answered.([]*submission), err
}
