package httporigin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
)

const (
	descriptionsPath = "/mirrors/descriptions/"
	downloadsPath    = "/mirrors/downloads"
	mirrorTimeout    = 10 * time.Second
	// maxMirrorConnections keeps an initial load from using up the ports of a mirror.
	maxMirrorConnections = 256
)

// acceptMirrors adds the routes that mirrors call.
func (o *Origin) acceptMirrors() {
	o.routes.HandleFunc("GET "+descriptionsPath+"{id}", func(response http.ResponseWriter, request *http.Request) {
		id, _ := strconv.ParseUint(request.PathValue("id"), 10, 64)
		object := o.config.Store.Get(id)
		// The bytes of an edit depend on its bases, so a mirror forwards those requests.
		if object == nil || object.Base != nil {
			http.NotFound(response, request)
			return
		}
		_ = json.NewEncoder(response).Encode(object) // The mirror reports a broken response.
	})
	o.routes.HandleFunc("POST "+downloadsPath, func(response http.ResponseWriter, request *http.Request) {
		var download Download
		if err := json.NewDecoder(request.Body).
			Decode(&download); err != nil ||
			o.config.Store.Get(download.Object) == nil {
			http.Error(response, "expected the download of a published object", http.StatusBadRequest)
			return
		}
		o.config.OnDownload(download)
	})
}

// mirror generates the objects of a primary origin on another host, and reports its downloads there.
type mirror struct {
	origin     *Origin
	primaryURL string
	client     http.Client
	proxy      http.Handler
	onError    func(error)
}

// NewMirror returns a handler that answers like the origin at primaryURL, without injected faults, for the
// workers of one run. Several mirrors behind one host name have the bandwidth of an object store.
// onError receives each failed call to the primary, whose record of downloads may then be incomplete.
func NewMirror(primaryURL *url.URL, firstByteDelay time.Duration, onError func(error)) (_ http.Handler, err error) {
	transport := &http.Transport{MaxIdleConnsPerHost: maxMirrorConnections, MaxConnsPerHost: maxMirrorConnections}
	m := &mirror{
		primaryURL: primaryURL.String(), client: http.Client{Timeout: mirrorTimeout, Transport: transport},
		proxy: httputil.NewSingleHostReverseProxy(primaryURL), onError: onError,
	}
	m.origin, err = newOrigin(
		Config{Store: new(chunkdata.Store), FirstByteDelay: firstByteDelay, OnDownload: m.reportDownload},
	)
	return m, err
}

func (m *mirror) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if parsed := parsePath(
		request.URL.Path,
	); request.Method == http.MethodGet && !parsed.isPatch &&
		m.loadObject(parsed.id) {
		m.origin.serveBucket(response, request)
	} else {
		m.proxy.ServeHTTP(response, request)
	}
}

// loadObject reports whether the mirror can generate the object.
func (m *mirror) loadObject(id uint64) bool {
	store := m.origin.config.Store
	if id != 0 && store.Get(id) == nil {
		if object := m.fetchDescription(id); object != nil {
			store.Add(*object)
		}
	}
	return store.Get(id) != nil
}

// fetchDescription returns nil unless the mirror can generate the object.
func (m *mirror) fetchDescription(id uint64) (object *chunkdata.Object) {
	response, err := m.client.Get(fmt.Sprint(m.primaryURL, descriptionsPath, id))
	if err == nil {
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			err = json.NewDecoder(response.Body).Decode(&object)
		}
	}
	if err != nil {
		m.onError(fmt.Errorf("fetch the description of object %d: %w", id, err))
		return nil
	}
	return object
}

func (m *mirror) reportDownload(download Download) {
	body, _ := json.Marshal(download) // Every field has an encoding.
	response, err := m.client.Post(m.primaryURL+downloadsPath, "application/json", bytes.NewReader(body))
	if err == nil {
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("status %s", response.Status)
		}
	}
	if err != nil {
		m.onError(fmt.Errorf("report the download of object %d by %s: %w", download.Object, download.Worker, err))
	}
}
