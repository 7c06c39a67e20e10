package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"unicode/utf8"
)

// Alternative has conditions that must all hold, by field: NAME[.NAME...], or a list's NAME[N].
type Alternative map[string]Condition

// Condition holds if a field equals one of Values, or is within the bounds. Each text is converted
// to the field's type. The zero value matches nothing.
type Condition struct {
	Values      []string
	MatchesNull bool
	// AtLeast and Below, unless nil, replace the members above.
	AtLeast, Below *string
}

// MarshalJSON returns the condition as POST /rows takes it.
func (c Condition) MarshalJSON() ([]byte, error) {
	values := []*string{}
	for index := range c.Values {
		values = append(values, &c.Values[index])
	}
	for _, text := range append(values, c.AtLeast, c.Below) {
		// Marshal would substitute U+FFFD.
		if text != nil && !utf8.ValidString(*text) {
			return nil, fmt.Errorf("the value %.80q is not UTF-8", *text)
		}
	}
	if c.MatchesNull {
		values = append(values, nil)
	}
	if c.AtLeast == nil && c.Below == nil {
		return json.Marshal(values)
	}
	if len(values) > 0 {
		return nil, errors.New("a condition has both values and bounds")
	}
	return json.Marshal(struct {
		AtLeast *string `json:"gte,omitempty"`
		Below   *string `json:"lt,omitempty"`
	}{c.AtLeast, c.Below})
}

func (q Query) buildRequest(ctx context.Context, gateway string) (*http.Request, error) {
	method, body := http.MethodGet, []byte(nil)
	if q.Alternatives != nil {
		var err error
		if body, err = json.Marshal(map[string]any{"where": q.Alternatives}); err != nil {
			return nil, fmt.Errorf("invalid Alternatives: %w", err)
		}
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, q.buildURL(gateway), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if q.ReportProgress || q.Limit != 0 {
		request.Header.Set(progressHeader, "true")
	}
	return request, nil
}

// Explanation describes how a gateway has computed an answer of RowCount rows and Size bytes.
type Explanation struct {
	Snapshot uint64 `json:"snapshot"`
	RowCount int64  `json:"row_count"`
	Size     int64  `json:"size"`
	// Index is the path on which workers scan, and Pages that on which the gateway reads the tables.
	Index PathUsage `json:"index"`
	Pages PathUsage `json:"pages"`
	// Reasons are some causes of reading pages.
	Reasons []string `json:"reasons"`
}

// PathUsage counts the chunks of one path, and the bytes and round trips between the gateway and their holders.
type PathUsage struct {
	ChunkCount   int64 `json:"chunk_count"`
	Size         int64 `json:"size"`
	RequestCount int64 `json:"request_count"`
}

// ExplainQuery runs a query, and returns what that took instead of the rows.
func (c *Client) ExplainQuery(ctx context.Context, query Query) (explanation Explanation, _ error) {
	query.explains = true
	document, _, err := c.ReadRows(ctx, query)
	if err == nil {
		err = json.Unmarshal(document, &explanation)
	}
	return explanation, err
}
