package workercheck

import (
	"cmp"
	"net/http"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
)

// OpenCopy implements objectcheck.CopyOpener.
func (i *Inspector) OpenCopy(target workerdial.Target, version uint64) (client *http.Client, url string) {
	client = &http.Client{Transport: i.newWorkerClient(target), CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return client, "https://" + cmp.Or(target.Address, nodeprotocol.GetRelayedAddress(target.Name)) + workerapi.GetVersionPath(version)
}

// RoundTrip implements http.RoundTripper.
func (c workerClient) RoundTrip(request *http.Request) (*http.Response, error) {
	return c.transport.RoundTrip(request.WithContext(workerdial.WithTarget(request.Context(), c.target)))
}

// CloseIdleConnections serves http.Client.CloseIdleConnections.
func (c workerClient) CloseIdleConnections() { c.transport.CloseIdleConnections() }
