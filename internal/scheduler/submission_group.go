package scheduler

import (
	"slices"

	"golang.org/x/sync/singleflight"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// submissionGroup makes a retry wait for the attempt that is still being committed.
// Otherwise each retry would write the requests to the log again, and slow the others.
type submissionGroup struct{ calls singleflight.Group }

// commitOnce returns the result of commit, or that of a call in progress with equal
// receiptKeys, which the callers must not modify.
func (g *submissionGroup) commitOnce(receiptKeys [][]byte, commit func() ([]placement.Submission, error)) ([]placement.Submission, error) {
	if !hasAllKeys(receiptKeys) {
		return commit()
	}
	submissions, err, _ := g.calls.Do(string(slices.Concat(receiptKeys...)), func() (any, error) { return commit() })
	return submissions.([]placement.Submission), err
}
