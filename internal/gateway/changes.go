package gateway

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/router"
)

// changeFeed tells a downstream cache which keys to invalidate.
type changeFeed struct {
	Snapshot   uint64         `json:"snapshot"`
	Since      uint64         `json:"since"`
	Ranges     []changedRange `json:"ranges"`
	NextCursor string         `json:"next_cursor"`
}

type changedRange struct {
	keyRange
	// RowsUnchanged means that only compactions have replaced its chunks.
	RowsUnchanged bool `json:"rows_unchanged,omitempty"`
}

func listFeedRanges(pinned *router.Snapshot, dataset *router.Dataset, since uint64) []changedRange {
	changedRows, ranges := pinned.ListChangedRows(dataset, since), []changedRange{}
	for _, keys := range changedRows {
		ranges = append(ranges, changedRange{keys, false})
	}
	for _, keys := range snapshot.SubtractRanges(dataset.ListChangedRanges(since), changedRows) {
		ranges = append(ranges, changedRange{keys, true})
	}
	slices.SortFunc(ranges, func(a, b changedRange) int { return cmp.Compare(a.Start, b.Start) })
	return ranges
}

// feedCursor names a snapshot in one history. A number alone does not: a rebuilt cluster
// repeats numbers, and so does a second restore into the same epoch, under the same cluster ID.
type feedCursor struct {
	clusterID string
	snapshot  uint64
	// fingerprint is that of the dataset's chunks in the snapshot.
	fingerprint string
}

func (c feedCursor) encode() string {
	return fmt.Sprintf("%d.%s.%s", c.snapshot, c.fingerprint, c.clusterID)
}

func decodeFeedCursor(text string) (feedCursor, error) {
	fields := strings.SplitN(text, ".", 3)
	number, err := strconv.ParseUint(fields[0], 10, 64)
	if err != nil || len(fields) != 3 {
		return feedCursor{}, newProblem(codeInvalidCursor, "invalid cursor %q: expected the next_cursor of this change feed", text)
	}
	return feedCursor{snapshot: number, fingerprint: fields[1], clusterID: fields[2]}, nil
}

func formatFingerprint(dataset *router.Dataset, number uint64) string {
	return fmt.Sprintf("%016x", dataset.ComputeFingerprint(number))
}

func serveChanges(e *exchange) error {
	since, err := e.parseFeedStart()
	if err != nil {
		return err
	}
	wait, err := e.parseWait()
	if err != nil {
		return err
	}
	dataset, err := e.pinDataset(since.snapshot)
	if err != nil {
		return err
	}
	if err := e.admitQuery(admission.ClassSmall); err != nil {
		return err
	}
	feed, err := e.buildFeed(dataset, since)
	if err != nil {
		return err
	}
	if len(feed.Ranges) > 0 || wait == 0 {
		return e.writeJSON(feed)
	}
	awaited, err := e.awaitChanges(since, wait)
	if err != nil {
		return err
	}
	return e.writeEncodedJSON(awaited.body)
}

// encodedFeed is shared among followers, so body must not be modified.
type encodedFeed struct {
	// key identifies the request and the snapshot.
	key        string
	body       []byte
	hasChanges bool
}

// buildNewestFeed pins the newest snapshot first. It is for a follower, which has no query slot.
func (e *exchange) buildNewestFeed(watch *datasetWatch, since feedCursor) (encodedFeed, error) {
	dataset, err := e.pinDataset(since.snapshot)
	if err != nil {
		return encodedFeed{}, err
	}
	all := e.server.followers
	key := fmt.Sprintf("%s %d %t %s", dataset.Name, e.query.Snapshot().Number(), e.parameters.Has(cursorParameter), since.encode())
	shared, err, _ := all.answers.Do(key, func() (any, error) {
		if last := watch.lastAnswer.Load(); last != nil && last.key == key {
			return *last, nil
		}
		all.builders <- struct{}{}
		defer func() { <-all.builders }()
		feed, err := e.buildFeed(dataset, since)
		if err != nil {
			return encodedFeed{}, err
		}
		body, err := json.Marshal(feed)
		if err != nil {
			return encodedFeed{}, err
		}
		answer := encodedFeed{key, append(body, '\n'), len(feed.Ranges) > 0}
		watch.lastAnswer.Store(&answer)
		return answer, nil
	})
	return shared.(encodedFeed), err
}

func (e *exchange) buildFeed(dataset *router.Dataset, since feedCursor) (changeFeed, error) {
	pinned := e.query.Snapshot()
	if !pinned.HasHistory(since.snapshot) {
		return changeFeed{}, newHistoryProblem("snapshot %d is not in the history, which starts at snapshot %d", since.snapshot, pinned.HistoryStart())
	}
	if e.parameters.Has(cursorParameter) && since.fingerprint != formatFingerprint(dataset, since.snapshot) {
		return changeFeed{}, newHistoryProblem("the cursor does not describe dataset %q in snapshot %d of this cluster", dataset.Name, since.snapshot)
	}
	next := feedCursor{e.server.router.ClusterID(), pinned.Number(), formatFingerprint(dataset, pinned.Number())}
	ranges := listFeedRanges(pinned, dataset, since.snapshot)
	return changeFeed{Snapshot: pinned.Number(), Since: since.snapshot, Ranges: ranges, NextCursor: next.encode()}, nil
}

// parseFeedStart sets only the snapshot for the parameter since.
func (e *exchange) parseFeedStart() (feedCursor, error) {
	if e.parameters.Has(sinceParameter) == e.parameters.Has(cursorParameter) {
		return feedCursor{}, newProblem(codeInvalidParameter, "expected either since, a snapshot number, or cursor, the next_cursor of the previous answer")
	}
	if e.parameters.Has(sinceParameter) {
		number, err := parseNumber(sinceParameter, e.parameters.Get(sinceParameter))
		return feedCursor{snapshot: number}, err
	}
	since, err := decodeFeedCursor(e.parameters.Get(cursorParameter))
	if err != nil {
		return feedCursor{}, err
	}
	// The cluster ID is known once a snapshot is. Another cluster's snapshot must not be waited for.
	if err := e.pinSnapshot(0); err != nil {
		return feedCursor{}, err
	}
	if since.clusterID != e.server.router.ClusterID() {
		return feedCursor{}, newHistoryProblem("the cursor is from cluster %q, and this is cluster %q", since.clusterID, e.server.router.ClusterID())
	}
	return since, nil
}

func newHistoryProblem(format string, arguments ...any) *problem {
	return newProblem(codeHistoryExpired, "%s; treat every key as changed, and continue with since set to this answer's %s", fmt.Sprintf(format, arguments...), snapshotHeader)
}
