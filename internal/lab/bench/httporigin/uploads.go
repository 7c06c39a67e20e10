package httporigin

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
)

// Uploads passes every request that is not for generated data to a real file origin,
// and tells which object each uploaded file belongs to. It is safe for concurrent use.
type Uploads struct {
	origin     *Origin
	fileOrigin http.Handler

	mutex sync.Mutex
	// files is by path.
	files      map[string]Download
	expected   *chunkdata.Object
	lastUpload time.Time
}

// AcceptUploads may be called once.
func (o *Origin) AcceptUploads(fileOriginAddress string) *Uploads {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fileOriginAddress})
	proxy.ErrorLog = o.server.ErrorLog
	uploads := &Uploads{origin: o, fileOrigin: proxy, files: map[string]Download{}}
	o.routes.HandleFunc("/", uploads.serveFile)
	return uploads
}

// Expect attributes the following uploads to object. One of another size is its patch.
func (u *Uploads) Expect(object *chunkdata.Object) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.expected, u.lastUpload = object, time.Now()
}

// GetLastUploadTime returns the end of the last upload since Expect, or else the time of that call.
func (u *Uploads) GetLastUploadTime() time.Time {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.lastUpload
}

func (u *Uploads) serveFile(response http.ResponseWriter, request *http.Request) {
	u.mutex.Lock()
	file := u.files[request.URL.Path]
	u.mutex.Unlock()
	u.origin.serveDownload(response, request, file, u.fileOrigin.ServeHTTP)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if request.Method == http.MethodPut && u.expected != nil {
		u.files[request.URL.Path] = Download{Object: u.expected.Object, IsPatch: request.ContentLength != u.expected.Size}
		u.lastUpload = time.Now()
	}
}
