package httporigin

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/origin"
)

// Uploads tells which object each uploaded file belongs to. It is safe for concurrent use.
type Uploads struct {
	mutex sync.Mutex
	// files is by path.
	files          map[string]Download
	expected       *chunkdata.Object
	expectedSHA256 string
	lastUpload     time.Time
}

// Expect attributes the following uploads to object. One whose name lacks its SHA-256 is its patch.
func (u *Uploads) Expect(object *chunkdata.Object, sha256 string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.expected, u.expectedSHA256, u.lastUpload = object, sha256, time.Now()
}

// GetLastUploadTime returns the end of the last upload since Expect, or else the time of that call.
func (u *Uploads) GetLastUploadTime() time.Time {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.lastUpload
}

func (u *Uploads) findFile(path string) Download {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.files[path]
}

// observeRequest is called after each response.
func (u *Uploads) observeRequest(request *http.Request) {
	path := request.URL.Path
	isUpload := request.Method == http.MethodPut ||
		request.Method == http.MethodPost && request.URL.Query().Has("uploadId")
	if !isUpload || strings.Contains(path, origin.ArchiveDirectory) {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.expected != nil {
		u.files[path] = Download{Object: u.expected.Object, IsPatch: !strings.Contains(path, u.expectedSHA256)}
		u.lastUpload = time.Now()
	}
}
