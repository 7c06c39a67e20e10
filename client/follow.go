package client

import (
	"context"
	"encoding/json"
	"net/url"
	"strconv"
	"time"
)

// metadataRequest asks a gateway for a JSON document about a dataset.
type metadataRequest struct {
	// suffix follows the dataset in the path.
	suffix     string
	parameters url.Values
	// wait is how long the gateway may hold the request.
	wait time.Duration
}

// FeedQuery selects the changes of a dataset after a snapshot.
type FeedQuery struct {
	Dataset string
	// Cursor is the NextCursor of the previous Feed. If it is empty, Since names the snapshot.
	Cursor string
	Since  uint64
	// Wait, of at most 5 minutes, delays an answer that would have no change. A gateway answers after at most 45 s.
	Wait time.Duration
}

// Feed has the key ranges [Start, End) in which chunks were added, replaced or removed up to Snapshot.
type Feed struct {
	Snapshot   uint64
	Ranges     []struct{ Start, End int64 }
	NextCursor string `json:"next_cursor"`
	// ChangedRows is Ranges without those in which only compactions have replaced chunks.
	ChangedRows []KeyRange `json:"-"`
}

// ReadFeed asks the gateways for changes. A *QueryError with the code history_expired means that any key may have changed.
func (c *Client) ReadFeed(ctx context.Context, query FeedQuery) (feed Feed, err error) {
	request := &metadataRequest{suffix: "/changes", parameters: url.Values{"cursor": {query.Cursor}}, wait: query.Wait}
	if query.Cursor == "" {
		request.parameters = url.Values{"since": {strconv.FormatUint(query.Since, 10)}}
	}
	if query.Wait != 0 {
		request.parameters.Set("wait", query.Wait.String())
		// A gateway with --serve-stale would otherwise wait before it gives an answer that this client rejects.
		request.parameters.Set("allow_stale", "false")
	}
	document := struct {
		*Feed
		Ranges []struct {
			KeyRange
			RowsUnchanged bool `json:"rows_unchanged"`
		}
	}{Feed: &feed}
	if err := c.readMetadata(ctx, query.Dataset, request, &document); err != nil {
		return feed, err
	}
	feed.Ranges = make([]struct{ Start, End int64 }, len(document.Ranges))
	for index, keys := range document.Ranges {
		if feed.Ranges[index] = struct{ Start, End int64 }(keys.KeyRange); !keys.RowsUnchanged {
			feed.ChangedRows = append(feed.ChangedRows, keys.KeyRange)
		}
	}
	return feed, nil
}

// Head describes a dataset in one snapshot.
type Head struct {
	Snapshot uint64
	KeyField string `json:"key_field"`
	// Start and End bound the keys of the chunks. They are nil if there is none.
	Start, End *int64
	// FinalizedKey is the key below which no reorganization is expected, or nil.
	FinalizedKey *int64 `json:"finalized_key"`
	// Schema is that of the last chunk.
	Schema
}

// Schema describes a chunk or a table.
type Schema struct {
	Format string
	// Columns has the type of each column of Parquet.
	Columns map[string]string
	// Tables belongs to the format zip.
	Tables map[string]Schema
}

// ReadHead asks the gateways for the newest state of a dataset.
func (c *Client) ReadHead(ctx context.Context, dataset string) (head Head, err error) {
	err = c.readMetadata(ctx, dataset, &metadataRequest{}, &head)
	return head, err
}

func (c *Client) readMetadata(ctx context.Context, dataset string, request *metadataRequest, document any) error {
	body, _, err := c.ReadRows(ctx, Query{Dataset: dataset, metadata: request})
	if err != nil {
		return err
	}
	return json.Unmarshal(body, document)
}
