package client

import "context"

// QueryArrow is QueryRows for Parquet, and the answer is an Arrow IPC stream. The metadata of its
// batches replaces Answer.NextKey, and has the error of an incomplete answer.
func (c *Client) QueryArrow(ctx context.Context, query Query) (*Answer, error) {
	query.isArrow = true
	return c.QueryRows(ctx, query)
}
