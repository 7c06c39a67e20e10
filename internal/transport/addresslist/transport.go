package addresslist

import (
	"log/slog"
	"net/http"
	"slices"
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
	// BranchIDHeader accompanies ClusterIDHeader in a response, and carries Record.BranchID in a request. The ID
	// changes when an administrator restores a cluster or continues it elsewhere, and is absent before that.
	BranchIDHeader = "Chunksched-Branch-Id"
	// ExpectedHeader carries the caller's current addresses in a request, in the format of Header.
	ExpectedHeader = "Chunksched-Expected-Schedulers"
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
	for name, value := range map[string]string{
		CopyIDHeader: record.CopyID, ClusterIDHeader: record.ClusterID, BranchIDHeader: record.BranchID,
		ExpectedHeader: strings.Join(t.List.GetCurrent(), ","),
	} {
		if value != "" {
			request.Header.Set(name, value)
		}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || t.List.GetCopyID() != record.CopyID {
		return response, err
	}
	logger, clusterID := slog.New(slog.DiscardHandler), response.Header.Get(ClusterIDHeader)
	if clusterID != "" {
		t.List.learnBranchID(response.Header.Get(BranchIDHeader), logger)
	}
	if !t.IgnoresAnnouncements {
		t.List.Learn(request.URL.Host, parseAddresses(response.Header.Get(Header)), logger)
		t.List.learnClusterID(clusterID, logger)
	}
	return response, nil
}

// ExpectsOtherSchedulers reports whether the caller has dialed a fallback address, and expects none of announced.
func ExpectsOtherSchedulers(request *http.Request, announced []string) bool {
	expected := parseAddresses(request.Header.Get(ExpectedHeader))
	return len(expected) > 0 && !slices.ContainsFunc(expected, func(address string) bool {
		return address == request.Host || slices.Contains(announced, address)
	})
}

func parseAddresses(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return character == ',' })
}

// CloseIdleConnections implements the method that http.Client looks for.
func (t Transport) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}
