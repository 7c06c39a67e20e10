package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const certificateReloadInterval = 2 * time.Second

// certificateFiles is the certificate for clients, which follows its PEM files.
type certificateFiles struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
}

// loadCertificate reports whether the chain has changed. After an error, the previous one stays in use.
func (f *certificateFiles) loadCertificate() (hasChanged bool, err error) {
	loaded, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		return false, fmt.Errorf("load TLS certificate %q and key %q: %w", f.certificatePath, f.keyPath, err)
	}
	previous := f.current.Swap(&loaded)
	return previous == nil || !slices.EqualFunc(previous.Certificate, loaded.Certificate, slices.Equal), nil
}

func (f *certificateFiles) newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return f.current.Load(), nil },
	}
}

// reloadPeriodically runs until ctx ends. A renewal replaces the two files one
// after the other, so a failure can be temporary.
func (f *certificateFiles) reloadPeriodically(ctx context.Context, logger *slog.Logger) {
	wasFailing := false
	for ctxtime.Sleep(ctx, certificateReloadInterval) {
		hasChanged, err := f.loadCertificate()
		if err != nil && !wasFailing {
			logger.Warn("the previous TLS certificate stays in use", "error", err)
		} else if hasChanged {
			logger.Info("reloaded the TLS certificate", "path", f.certificatePath)
		}
		wasFailing = err != nil
	}
}
