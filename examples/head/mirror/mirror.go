// Package mirror keeps a copy of a dataset's rows current. A real indexer applies each batch to its database in one
// transaction, together with the cursor.
package mirror

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/fathom-archive/chunksched/client"
)

// Mirror has the rows that Query selects, whose key field is key. It is not safe for concurrent use.
type Mirror struct {
	Client *client.Client
	Query  client.Query
	// OnBatch, if not nil, follows each batch. Its error ends Run.
	OnBatch func(*client.Batch) error

	rowsByKey map[int64][]byte
	cursor    string
}

// Run follows the dataset through any outage. Another call continues after the last batch.
func (m *Mirror) Run(ctx context.Context) error {
	for {
		err := m.followRows(ctx)
		if refusal, _ := errors.AsType[*client.QueryError](err); refusal != nil && refusal.Status == http.StatusGone {
			// The cluster has lost the snapshot of the cursor, or the dataset is a new one.
			m.rowsByKey, m.cursor = nil, ""
		} else if !errors.Is(err, client.ErrUnavailable) {
			return err
		}
	}
}

func (m *Mirror) followRows(ctx context.Context) error {
	for batch, err := range m.Client.FollowRows(ctx, m.Query, m.cursor) {
		if err == nil {
			err = m.applyBatch(batch)
		}
		if err == nil && m.OnBatch != nil {
			err = m.OnBatch(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Mirror) applyBatch(batch *client.Batch) error {
	added := map[int64][]byte{}
	for line := range bytes.Lines(batch.Rows) {
		var row struct{ Key int64 }
		if err := json.Unmarshal(line, &row); err != nil {
			return err
		}
		added[row.Key] = append(added[row.Key], line...)
	}
	for _, voided := range batch.Voided {
		maps.DeleteFunc(m.rowsByKey, func(key int64, _ []byte) bool { return voided.Start <= key && key < voided.End })
	}
	if m.rowsByKey == nil {
		m.rowsByKey = map[int64][]byte{}
	}
	for key, rows := range added {
		m.rowsByKey[key] = append(m.rowsByKey[key], rows...)
	}
	m.cursor = batch.Cursor
	return nil
}

// EncodeRows returns all rows in key order.
func (m *Mirror) EncodeRows() (rows []byte) {
	for _, key := range slices.Sorted(maps.Keys(m.rowsByKey)) {
		rows = append(rows, m.rowsByKey[key]...)
	}
	return rows
}
