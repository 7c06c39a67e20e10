// Package proto holds the Protocol Buffers definitions of the wire and log
// formats. Run `go generate ./proto` after editing one.
package proto

//go:generate go tool -modfile=../tools/go.mod buf generate
