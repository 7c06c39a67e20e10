package worker

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// A file system without Unix sockets, such as exFAT or SMB, holds a file with a loopback address and
// a secret instead. Whoever can read that file can also read the worker's key.

const (
	addressFileName = "control.address"
	secretHeader    = "Chunksched-Control-Secret"
)

// listenLoopback returns the secret that requireSecret must check.
func listenLoopback(dataDirectory string) (listener net.Listener, secret string, err error) {
	if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return nil, "", err
	}
	secret = rand.Text()
	if err := fsync.WriteFile(filepath.Join(dataDirectory, addressFileName), []byte(listener.Addr().String()+" "+secret), 0o600); err != nil {
		return nil, "", errors.Join(err, listener.Close())
	}
	return listener, secret, nil
}

func readLoopbackAddress(dataDirectory string) (address, secret string, err error) {
	contents, err := os.ReadFile(filepath.Join(dataDirectory, addressFileName))
	address, secret, _ = strings.Cut(string(contents), " ")
	return address, secret, err
}

// requireSecret passes every request if secret is empty, and the request has none.
func requireSecret(secret string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get(secretHeader)), []byte(secret)) != 1 {
			http.Error(writer, "the secret is not that of this worker's "+addressFileName, http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
