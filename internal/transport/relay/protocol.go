// Package relay connects a cluster's nodes to workers that they cannot dial.
//
// A worker keeps Tunnels to gateways that run a Server, and other nodes ask such a server for
// the worker's name with a Client. Both links are yamux sessions over mutual TLS. A stream carries
// the caller's own TLS connection to the worker, which the relay can neither read nor alter.
//
// A caller's stream starts with a Mode and a text, the worker's name. The server answers with
// a text: empty, or why it refuses. A text is a length byte and that many bytes. A tunnel's
// stream starts with an empty text from the worker, which shows that the tunnel still works.
package relay

import (
	"errors"
	"io"
	"math"
)

// The ALPN identifiers of a caller's session and of a tunnel.
const (
	callerProtocol = "chunksched-relay/1"
	tunnelProtocol = "chunksched-tunnel/1"
)

// Mode selects how a server may reach the worker.
type Mode byte

const (
	// ModeTunnel requires the worker's tunnel to that server.
	ModeTunnel Mode = iota + 1
	// ModeForward also lets the server dial the worker. Only gateways and schedulers may use it.
	ModeForward
)

// appendText truncates text to 255 bytes.
func appendText(output []byte, text string) []byte {
	text = text[:min(len(text), math.MaxUint8)]
	return append(append(output, byte(len(text))), text...)
}

func readByte(input io.Reader) (byte, error) {
	var value [1]byte
	_, err := io.ReadFull(input, value[:])
	return value[0], err
}

func readText(input io.Reader) (string, error) {
	length, err := readByte(input)
	if err != nil {
		return "", err
	}
	text := make([]byte, length)
	_, err = io.ReadFull(input, text)
	return string(text), err
}

// readAnswer returns nil for an empty text.
func readAnswer(input io.Reader) error {
	refusal, err := readText(input)
	if err == nil && refusal != "" {
		return errors.New(refusal)
	}
	return err
}
