package origin

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// fileOriginHeader marks the responses of a file origin, and so tells a scheduler
// that an HTTP origin accepts uploads. Its value is the version of this interface:
//
//	GET, HEAD /{path}            a file, with Range
//	PUT /{dataset}/{sha256}      201 if stored, 200 if it was stored before
//	PUT /{dataset}/{sha256}-{n}  the same, for generation n
//	PUT, DELETE {either}.{token} the same, for an upload that can be collected; from version 2 on
//
// From version 3 on, schedulers alone may use the paths that contain ArchiveDirectory:
//
//	GET, DELETE /{path}            an object
//	PUT /{path}                    412 if the object exists
//	GET /{path}?list-after={name}  the names in a directory, as a JSON array
const fileOriginHeader = "Chunksched-Origin"

type objectHandler struct {
	store *objectStore
	// archives has the same keys as store.
	archives *reservedStore
	logger   *slog.Logger
	// credentials and revocations are nil with plain HTTP.
	credentials *pki.Credentials
	revocations *pki.RevocationPoller
}

// countRequests also sets fileOriginHeader, so that refusals carry it.
func countRequests(registry prometheus.Registerer, next http.Handler) http.Handler {
	counter := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "chunksched_origin_requests_total",
		Help: "Requests to the file origin, by method and status code.",
	}, []string{"method", "code"})
	registry.MustRegister(counter)
	return promhttp.InstrumentHandlerCounter(counter, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(fileOriginHeader, strconv.Itoa(archiveInterfaceVersion))
		next.ServeHTTP(writer, request)
	}))
}

func (h *objectHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	key := strings.TrimPrefix(request.URL.Path, "/")
	if err := validateKey(key); err != nil {
		http.Error(writer, fmt.Sprintf("invalid path %.200q: %v", request.URL.Path, err), http.StatusBadRequest)
		return
	}
	switch method := request.Method; {
	case isArchiveKey(key):
		h.serveArchive(writer, request, key)
	case method == http.MethodGet, method == http.MethodHead:
		h.serveGet(writer, request, key)
	case method == http.MethodPut:
		h.servePut(writer, request, key)
	case method == http.MethodDelete && isCollectableKey(key):
		h.serveDelete(writer, request, key)
	default:
		writer.Header().Set("Allow", "GET, HEAD, PUT")
		http.Error(writer, "objects are immutable: expected GET, HEAD or PUT", http.StatusMethodNotAllowed)
	}
}

func (h *objectHandler) serveGet(writer http.ResponseWriter, request *http.Request, key string) {
	dataset, _, _ := strings.Cut(key, "/")
	if identity, ok := pki.GetIdentity(request.Context()); ok && identity.Role == pki.RolePublisher && !identity.CanPublish(dataset) {
		http.Error(writer, fmt.Sprintf("%s may not read dataset %q", identity, dataset), http.StatusForbidden)
		return
	}
	file, err := h.store.open(key)
	if errors.Is(err, fs.ErrNotExist) {
		http.Error(writer, fmt.Sprintf("no object %q", key), http.StatusNotFound)
		return
	} else if err != nil {
		h.writeStoreError(writer, key, err)
		return
	}
	defer file.Close()
	writer.Header().Set("Content-Type", "application/octet-stream")
	if request.Method == http.MethodHead {
		writer.Header().Set(digestHeader, h.store.findUploadDigest(key, file))
	}
	http.ServeContent(writer, request, "", time.Time{}, file)
}

func (h *objectHandler) servePut(writer http.ResponseWriter, request *http.Request, key string) {
	dataset, digest, ok := parseUploadKey(key)
	if !ok {
		http.Error(writer, fmt.Sprintf("invalid path %q: expected /DATASET/SHA256, in lower-case hexadecimal", key), http.StatusBadRequest)
		return
	}
	if status, err := h.authorizeWrite(request, key, dataset); err != nil {
		http.Error(writer, err.Error(), status)
		return
	}
	if request.ContentLength < 0 {
		http.Error(writer, "an upload needs a Content-Length", http.StatusLengthRequired)
		return
	} else if request.ContentLength > MaxObjectSize {
		http.Error(writer, fmt.Sprintf("size %d is above the limit of %d bytes", request.ContentLength, MaxObjectSize), http.StatusRequestEntityTooLarge)
		return
	}
	if err := h.archives.fillReserve(); err != nil {
		h.writeStoreError(writer, key, err)
		return
	}
	created, err := h.store.put(key, digest, &headroomReader{content: request.Body, directory: h.store.data.Name(), remainingBytes: request.ContentLength})
	if err != nil {
		h.writeStoreError(writer, key, err)
		return
	}
	writer.Header().Set("ETag", `"`+digest+`"`)
	if created {
		writer.WriteHeader(http.StatusCreated)
	}
}

func isCollectableKey(key string) bool {
	_, _, isUpload := parseUploadKey(key)
	return isUpload && tokenPattern.MatchString(key)
}

// serveDelete admits only a scheduler, which knows what is referenced.
func (h *objectHandler) serveDelete(writer http.ResponseWriter, request *http.Request, key string) {
	if identity, _ := pki.GetIdentity(request.Context()); h.credentials != nil && identity.Role != pki.RoleScheduler {
		http.Error(writer, fmt.Sprintf("%s may not delete objects: use `chunksched origin gc`", identity), http.StatusForbidden)
		return
	}
	if err := h.store.delete(key); err != nil {
		h.writeStoreError(writer, key, err)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}

// authorizeWrite asks a scheduler about revocation each time: an upload is
// permanent, so it cannot rely on the next poll as a read does.
func (h *objectHandler) authorizeWrite(request *http.Request, key, dataset string) (status int, err error) {
	if h.credentials == nil {
		return http.StatusOK, nil
	}
	identity, _ := pki.GetIdentity(request.Context())
	if identity.Role == pki.RoleScheduler && (key == wrongDigestKey || isCollectableKey(key)) {
		return http.StatusOK, nil
	}
	if !identity.CanPublish(dataset) {
		return http.StatusForbidden, fmt.Errorf("%s may not write dataset %q", identity, dataset)
	}
	if err := h.revocations.Refresh(request.Context(), identity.Name); err != nil {
		return http.StatusServiceUnavailable, fmt.Errorf("check %s for revocation: %w", identity, err)
	}
	_, err = h.credentials.Authorize(request.TLS)
	return http.StatusForbidden, err
}

func (h *objectHandler) writeStoreError(writer http.ResponseWriter, key string, err error) {
	status := http.StatusInternalServerError
	switch {
	case errors.Is(err, errInvalidUpload):
		status = http.StatusBadRequest
	case errors.Is(err, errConflict):
		status = http.StatusConflict
	case isDiskFull(err):
		status = http.StatusInsufficientStorage
	}
	if status != http.StatusBadRequest {
		h.logger.Error("object access failed", "key", key, "error", err)
	}
	http.Error(writer, err.Error(), status)
}
