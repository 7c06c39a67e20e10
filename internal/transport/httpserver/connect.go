package httpserver

import (
	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
)

// MaxMessageBytes limits one RPC message, after decompression.
const MaxMessageBytes = 4 << 20

// ConnectOptions returns the options of every Connect handler and client.
func ConnectOptions() []connecthttp.Option {
	return []connecthttp.Option{connecthttp.WithCompressMinBytes(1024), connecthttp.WithReadMaxBytes(MaxMessageBytes)}
}

// NewConnectClient returns a client of the Connect services at https://address.
func NewConnectClient(httpClient connecthttp.HTTPClient, address string, options ...connecthttp.Option) *connect.Client {
	return connect.NewClient(connecthttp.NewTransport(httpClient, "https://"+address, append(ConnectOptions(), options...)...))
}
