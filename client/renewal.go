package client

import (
	"context"
	"net/http"
	"net/url"
	"sync"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// This file keeps the client's certificate valid during a long operation.

// StartRenewal renews the certificate whenever that is due, until stop is called. Calls and
// transfers do so themselves; a program needs it only to use Config.SchedulerTLS directly.
func (c *Client) StartRenewal(ctx context.Context) (stop func()) {
	return startRenewalLoop(ctx, c.renewCertificate)
}

// startOriginRenewal is StartRenewal for a transfer. It also presents each new certificate
// to the origin, because a file origin would otherwise abort the transfer when the first one expires.
func (c *Client) startOriginRenewal(ctx context.Context, target *url.URL) (stop func()) {
	credentials := c.config.credentials
	if credentials == nil || target.Scheme != "https" {
		return c.StartRenewal(ctx)
	}
	presentedExpiry := credentials.ExpiresAt()
	return startRenewalLoop(ctx, func(ctx context.Context) {
		c.renewCertificate(ctx)
		if expiry := credentials.ExpiresAt(); expiry.After(presentedExpiry) && c.presentCertificate(ctx, target.Host) == nil {
			presentedExpiry = expiry
		}
	})
}

// presentCertificate makes a request on a new connection. Its status is irrelevant.
func (c *Client) presentCertificate(ctx context.Context, host string) error {
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+host, nil)
	if err != nil {
		return err
	}
	c.originHTTP.CloseIdleConnections()
	response, err := c.originHTTP.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func startRenewalLoop(ctx context.Context, renew func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for ctxtime.Sleep(ctx, renewalCheckInterval) {
			renew(ctx)
		}
	})
	return func() {
		cancel()
		renewal.Wait()
	}
}

// renewCertificate ignores a failure: the certificate is still valid, and a later
// call tries again.
func (c *Client) renewCertificate(ctx context.Context) {
	if credentials := c.config.credentials; credentials != nil && credentials.ClaimRenewal() {
		ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
		defer cancel()
		_ = credentials.Renew(ctx)
		// A connection keeps the certificate of its handshake.
		c.schedulerHTTP.CloseIdleConnections()
		c.originHTTP.CloseIdleConnections()
	}
}
