package origin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// This file has both sides of a file origin's interface for archives.

const (
	// archiveInterfaceVersion is the first value of fileOriginHeader with archives.
	archiveInterfaceVersion = 3
	listParameter           = "list-after"
)

// errNotOnPlainServer is a status 404 from a server that is no file origin. It may be a proxy's, so it is not fs.ErrNotExist.
var errNotOnPlainServer = fmt.Errorf("%w: %w", ErrUnusableStore, errReadOnly)

// fileOriginStore is an ArchiveStore on a file origin.
type fileOriginStore struct {
	client *Client
	prefix location
}

func (b httpBackend) openArchiveStore(prefix location) ArchiveStore {
	return fileOriginStore{b.client, prefix}
}

func (s fileOriginStore) URL() string { return s.prefix.String() }

func (s fileOriginStore) Create(ctx context.Context, key string, content []byte) error {
	_, err := s.sendRequest(ctx, http.MethodPut, s.prefix.join(key).String(), content)
	return err
}

func (s fileOriginStore) Read(ctx context.Context, key string) ([]byte, error) {
	return s.sendRequest(ctx, http.MethodGet, s.prefix.join(key).String(), nil)
}

func (s fileOriginStore) List(ctx context.Context, directory, after string) (names []string, err error) {
	body, err := s.sendRequest(ctx, http.MethodGet, s.prefix.join(directory).String()+"?"+url.Values{listParameter: {after}}.Encode(), nil)
	if err == nil {
		err = json.Unmarshal(body, &names)
	}
	return names, err
}

func (s fileOriginStore) Delete(ctx context.Context, key string) error {
	_, err := s.sendRequest(ctx, http.MethodDelete, s.prefix.join(key).String(), nil)
	return err
}

func (s fileOriginStore) sendRequest(ctx context.Context, method, target string, content []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", s.client.UserAgent)
	// With this entry, net/http repeats a request whose idle connection the origin has closed. It sends no header.
	request.Header["Idempotency-Key"] = nil
	response, err := s.client.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	interfaceVersion, _ := strconv.Atoi(response.Header.Get(fileOriginHeader)) // Another server has version 0.
	switch status := response.StatusCode; {
	case isTransientStatus(status):
	case interfaceVersion == 0 && status == http.StatusNotFound:
		return nil, errNotOnPlainServer
	case interfaceVersion == 0:
		return nil, fmt.Errorf("%w: %w", ErrUnusableStore, errReadOnly)
	case interfaceVersion < archiveInterfaceVersion:
		return nil, fmt.Errorf("%w: the file origin runs an earlier release: upgrade it first", ErrUnusableStore)
	case status == http.StatusOK:
		return readArchiveObject(response.Body, maxArchiveReadBytes)
	case status == http.StatusNotFound:
		return nil, fs.ErrNotExist
	case status == http.StatusPreconditionFailed:
		return nil, fs.ErrExist
	}
	return nil, classifyResponse(response)
}

// serveArchive asks no scheduler, since a recovery needs it before any is ready. A scheduler cannot be revoked.
func (h *objectHandler) serveArchive(writer http.ResponseWriter, request *http.Request, key string) {
	if identity, _ := pki.GetIdentity(request.Context()); h.credentials != nil && identity.Role != pki.RoleScheduler {
		http.Error(writer, fmt.Sprintf("%s has no access to %s, which is reserved for schedulers", identity, ArchiveDirectory), http.StatusForbidden)
		return
	}
	body, err := h.accessArchive(request, key)
	switch {
	case err == nil:
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body) // The client is gone.
	case errors.Is(err, fs.ErrExist):
		http.Error(writer, fmt.Sprintf("object %q exists", key), http.StatusPreconditionFailed)
	case errors.Is(err, fs.ErrNotExist) && request.Method == http.MethodGet:
		http.Error(writer, fmt.Sprintf("no object %q", key), http.StatusNotFound)
	case errors.Is(err, errors.ErrUnsupported):
		writer.Header().Set("Allow", "GET, PUT, DELETE")
		http.Error(writer, err.Error(), http.StatusMethodNotAllowed)
	default:
		h.writeStoreError(writer, key, err)
	}
}

func (h *objectHandler) accessArchive(request *http.Request, key string) ([]byte, error) {
	ctx, query := request.Context(), request.URL.Query()
	switch request.Method {
	case http.MethodGet:
		if !query.Has(listParameter) {
			return h.archives.Read(ctx, key)
		}
		names, err := h.archives.List(ctx, key, query.Get(listParameter))
		if err != nil {
			return nil, err
		}
		return json.Marshal(names)
	case http.MethodPut:
		content, err := readArchiveObject(request.Body, MaxArchiveObjectBytes)
		if err != nil {
			return nil, fmt.Errorf("%w: read the body: %w", errInvalidUpload, err)
		}
		return nil, h.archives.Create(ctx, key, content)
	case http.MethodDelete:
		return nil, h.archives.Delete(ctx, key)
	}
	return nil, fmt.Errorf("%w: expected GET, PUT or DELETE", errors.ErrUnsupported)
}
