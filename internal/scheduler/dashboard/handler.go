// Package dashboard renders a read-only view of the cluster as HTML, without
// scripts, and relays it to a browser that has no client certificate.
package dashboard

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"errors"
	"html/template"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// PathPrefix is where a scheduler serves the dashboard. Its links are relative, so
// a proxy can serve it under another prefix.
const PathPrefix = "/dashboard/"

const (
	contentSecurityPolicy = "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
	// pageTimeout limits the API calls of one page.
	pageTimeout = 15 * time.Second
	// sectionTimeout limits each call for a table of the overview, which is shown without that table.
	sectionTimeout = 3 * time.Second
	// diagnosisTimeout limits the query of the schedulers that follows a failure of those calls.
	diagnosisTimeout = 5 * time.Second
)

// Source is the part of the scheduler API that the dashboard uses. It has no
// method that modifies the cluster.
type Source interface {
	GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error)
	ListSchedulers(context.Context, *pb.ListSchedulersRequest) (*pb.ListSchedulersResponse, error)
	ListNodes(context.Context, *pb.ListNodesRequest) (*pb.ListNodesResponse, error)
	GetUsage(context.Context, *pb.GetUsageRequest) (*pb.GetUsageResponse, error)
	ListChanges(context.Context, *pb.ListChangesRequest) (*pb.ListChangesResponse, error)
	GetChange(context.Context, *pb.GetChangeRequest) (*pb.GetChangeResponse, error)
	ListDatasets(context.Context, *pb.ListDatasetsRequest) (*pb.ListDatasetsResponse, error)
	ListChunks(context.Context, *pb.ListChunksRequest) (*pb.ListChunksResponse, error)
	ExplainChunk(context.Context, *pb.ExplainChunkRequest) (*pb.ExplainChunkResponse, error)
}

//go:embed assets
var assets embed.FS

var templates = template.Must(template.New("").Funcs(templateFunctions).ParseFS(assets, "assets/*.html"))

// page is the argument of every template.
type page struct {
	// Name selects the template.
	Name string
	// Content is nil if the page could not be loaded. A page with a form can have
	// both Content and Error.
	Content any
	Error   string
	// Status gives every page its warnings. It is nil if no leader has answered.
	Status *pb.GetStatusResponse
	// Outage is set if the page failed because no leader works.
	Outage *pb.ListSchedulersResponse
	// Time is when the page was rendered, in UTC.
	Time time.Time
}

// HasForm reports whether a refresh could discard the user's input.
func (p page) HasForm() bool {
	return p.Content != nil && slices.Contains([]string{"workers", "chunk", "usage"}, p.Name)
}

// maxDiskUse is the threshold of the alert ChunkschedDiskFull.
const maxDiskUse = 0.9

// AreDisksFull reports whether the workers that are not dead use more than maxDiskUse.
func (p page) AreDisksFull() bool {
	return float64(p.Status.GetUsedBytes()) > maxDiskUse*float64(p.Status.GetCapacityBytes())
}

// ListSchedulers returns those of the header, or nil.
func (p page) ListSchedulers() []*pb.SchedulerInfo {
	if p.Status != nil {
		return p.Status.GetSchedulers()
	}
	return p.Outage.GetSchedulers()
}

// pageRoutes has the template and the loader of each path.
var pageRoutes = map[string]struct {
	name string
	load func(Source, *http.Request) (any, error)
}{
	"":         {"overview", loadOverview},
	"workers":  {"workers", loadWorkers},
	"gateways": {"gateways", loadGateways},
	"load":     {"load", loadQueryLoad},
	"usage":    {"usage", loadUsage},
	"changes":  {"changes", loadChanges},
	"change":   {"change", loadChange},
	"chunk":    {"chunk", loadChunk},
}

// NewHandler serves the paths below PathPrefix. The caller authenticates requests.
func NewHandler(source Source) http.Handler {
	mux := http.NewServeMux()
	for path, route := range pageRoutes {
		mux.HandleFunc("GET "+PathPrefix+cmp.Or(path, "{$}"), func(writer http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithTimeout(request.Context(), pageTimeout)
			defer cancel()
			shared := statusSource{source, sync.OnceValues(func() (*pb.GetStatusResponse, error) { return source.GetStatus(ctx, &pb.GetStatusRequest{}) })}
			// The page's own calls may wait for the archive until the timeout, and the status does not.
			go shared.getStatus() //nolint:errcheck // The next call returns the result.
			content, err := route.load(shared, request.WithContext(ctx))
			current := page{Name: route.name, Content: content}
			if status, err := shared.getStatus(); err == nil {
				current.Status = status
			}
			if getHTTPStatus(err) == http.StatusServiceUnavailable {
				current.Outage = diagnoseOutage(request.Context(), func(ctx context.Context) (*pb.ListSchedulersResponse, error) {
					return source.ListSchedulers(ctx, &pb.ListSchedulersRequest{})
				})
			}
			writePage(writer, current, err)
		})
	}
	mux.HandleFunc("GET "+PathPrefix+"style.css", serveStyleSheet)
	return addSecurityHeaders(mux)
}

// statusSource asks for the status once for a page and its warnings.
type statusSource struct {
	Source
	getStatus func() (*pb.GetStatusResponse, error)
}

func (s statusSource) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return s.getStatus()
}

func serveStyleSheet(writer http.ResponseWriter, request *http.Request) {
	http.ServeFileFS(writer, request, assets, "assets/style.css")
}

func addSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		// The proxy's URLs contain its secret.
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}

// ListSchedulersFunc makes the call ListSchedulers, which needs neither a leader nor a ready scheduler.
type ListSchedulersFunc func(context.Context) (*pb.ListSchedulersResponse, error)

// diagnoseOutage returns nil unless the scheduler finds a cause.
func diagnoseOutage(ctx context.Context, listSchedulers ListSchedulersFunc) *pb.ListSchedulersResponse {
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	outage, err := listSchedulers(ctx)
	if err != nil || outage.GetCause() == "" {
		return nil
	}
	return outage
}

func getHTTPStatus(failure error) int {
	if failure == nil {
		return http.StatusOK
	}
	switch connect.CodeOf(failure) {
	case connect.CodeInvalidArgument:
		return http.StatusBadRequest
	case connect.CodeNotFound:
		return http.StatusNotFound
	case connect.CodePermissionDenied:
		return http.StatusForbidden
	}
	return http.StatusServiceUnavailable
}

// describeFailure returns "" for nil.
func describeFailure(failure error) string {
	if refusal, ok := errors.AsType[*connect.Error](failure); ok {
		return refusal.Message()
	} else if failure != nil {
		return failure.Error()
	}
	return ""
}

func writePage(writer http.ResponseWriter, current page, failure error) {
	current.Error, current.Time = describeFailure(failure), time.Now().UTC()
	// The buffer keeps a failed template from sending half a page.
	var body bytes.Buffer
	if err := templates.ExecuteTemplate(&body, "layout.html", current); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(getHTTPStatus(failure))
	_, _ = body.WriteTo(writer) // The client is gone.
}
