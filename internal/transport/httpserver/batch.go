package httpserver

import (
	"context"
	"errors"
	"net"
	"net/http"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// socketKey is the context key of a request's *socket.Conn.
type socketKey struct{}

func unwrapConnection(connection net.Conn) net.Conn {
	if wrapper, ok := connection.(interface{ NetConn() net.Conn }); ok {
		return wrapper.NetConn()
	}
	return connection
}

func attachSocket(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, unwrapConnection(connection))
}

// GetSocket returns the request's connection, or nil unless its server has Config.FastPath.
func GetSocket(writer http.ResponseWriter, request *http.Request) *socket.Conn {
	if owner, ok := writer.(interface{ GetSocket() *socket.Conn }); ok {
		return owner.GetSocket()
	}
	connection, _ := request.Context().Value(socketKey{}).(*socket.Conn)
	return connection
}

// WriteAndFlush sends data, and the header if it is still buffered. On an
// HTTP/1.1 connection of a server with Config.FastPath that takes one system
// call, and wakes the client once.
func WriteAndFlush(writer http.ResponseWriter, request *http.Request, data []byte) (byteCount int, err error) {
	// HTTP/2 shares the connection among requests. Package fastpath merges its own writes.
	if connection, ok := request.Context().Value(socketKey{}).(*socket.Conn); ok && request.ProtoMajor == 1 && len(data) <= socket.MaxBatchSize {
		connection.BeginBatch()
		defer func() { err = errors.Join(err, connection.EndBatch()) }()
	}
	byteCount, err = writer.Write(data)
	if err != nil {
		return byteCount, err
	}
	return byteCount, http.NewResponseController(writer).Flush()
}
