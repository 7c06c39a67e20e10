package addresslist

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
)

// ProbePath returns only Header, even before the scheduler is ready. A scheduler
// of v0.4.0 answers it with Header and the status 404, or with 503 until it is ready.
const ProbePath = "/scheduler-addresses"

// Transport passes the announcement in each response to List, and sends no request to another
// cluster at a fallback address. Its http.Transport must accept only schedulers as servers.
type Transport struct {
	*http.Transport
	List *List
}

// RoundTrip implements http.RoundTripper. It logs nothing, because clients have no log.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := t.List.CheckAddress(request.Context(), t.Transport, request.URL.Host); err != nil {
		if request.Body != nil {
			_ = request.Body.Close() // RoundTripper requires it.
		}
		return nil, err
	}
	request = request.Clone(request.Context()) // A RoundTripper must not modify its argument.
	request.Header.Set(expectedHeader, strings.Join(t.List.GetCurrent(), ","))
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		t.List.Learn(request.URL.Host, parseAnnouncement(response), slog.New(slog.DiscardHandler))
	}
	return response, err
}

// CheckAddress requires the scheduler at a fallback address to announce a current address or one of Record.Indirect,
// and probes no current address. TLS does not identify the cluster, because a copy has the CA of its source.
func (l *List) CheckAddress(ctx context.Context, transport http.RoundTripper, address string) error {
	current := l.GetCurrent()
	if slices.Contains(current, address) || slices.Equal(current, l.configured) {
		return nil
	}
	current = l.appendIndirect(current)
	probe, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+ProbePath, nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(probe)
	if err != nil {
		return err
	}
	_ = response.Body.Close() // It is empty.
	announced := parseAnnouncement(response)
	switch {
	case slices.ContainsFunc(announced, func(member string) bool { return slices.Contains(current, member) }):
		return nil
	case len(announced) > 0:
		return fmt.Errorf("the scheduler at %s belongs to the cluster at %v, expected the one at %v; if that one has moved, delete schedulers.json in the credentials directory and restart this process",
			address, announced, current)
	case response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNotFound:
		// The caller has no valid certificate, so the scheduler serves it nothing but a join.
		return nil
	}
	return fmt.Errorf("the scheduler at the fallback address %s announces no addresses: status %s", address, response.Status)
}

func parseAnnouncement(response *http.Response) []string {
	return parseAddresses(response.Header.Get(Header))
}

func parseAddresses(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return character == ',' })
}
