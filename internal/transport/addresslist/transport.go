package addresslist

import (
	"log/slog"
	"net/http"
	"strings"
)

const (
	// Header carries an announcement in a scheduler's responses: the advertised
	// host:port of each scheduler, separated by commas.
	Header = "Chunksched-Schedulers"
	// CopyIDHeader carries the copy ID in a request. It is absent if that is empty.
	CopyIDHeader = "Chunksched-Copy-Id"
	// ClusterIDHeader carries the ID of a cluster in use in its responses, and Record.ClusterID in a request.
	// Empty schedulers have no copy ID before `restore --as-copy`, and by this they refuse the callers of their source.
	ClusterIDHeader = "Chunksched-Cluster-Id"
)

// Transport names the cluster of List in each request, and passes the announcement in each
// response to List. Its RoundTripper must accept only schedulers as servers.
type Transport struct {
	http.RoundTripper
	List *List
	// IgnoresAnnouncements is for a caller that gets them on a stream, or keeps its first addresses.
	IgnoresAnnouncements bool
}

// RoundTrip implements http.RoundTripper. It logs nothing, because clients have no log.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	record := t.List.getRecord()
	request = request.Clone(request.Context()) // A RoundTripper must not modify its argument.
	for name, value := range map[string]string{CopyIDHeader: record.CopyID, ClusterIDHeader: record.ClusterID} {
		if value != "" {
			request.Header.Set(name, value)
		}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && !t.IgnoresAnnouncements && t.List.GetCopyID() == record.CopyID {
		logger, announced := slog.New(
			slog.DiscardHandler,
		), strings.FieldsFunc(
			response.Header.Get(Header),
			func(character rune) bool { return character == ',' },
		)
		t.List.Learn(request.URL.Host, announced, logger)
		t.List.learnClusterID(response.Header.Get(ClusterIDHeader), logger)
	}
	return response, err
}

// CloseIdleConnections implements the method that http.Client looks for.
func (t Transport) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}
