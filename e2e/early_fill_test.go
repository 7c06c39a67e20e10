package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

func TestFillWaitsForTheFirstWriteOfTheArchive(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: w.getPath("store"), PlainHTTP: true})
	proxy, writesAllowed := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address}), make(chan struct{})
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && !strings.Contains(request.URL.Path, "/probes/") {
			<-writesAllowed
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(store.Close)
	allowWrites := sync.OnceFunc(func() { close(writesAllowed) })
	defer allowWrites()
	scheduler, flag := w.startEmptySchedulersElsewhere(dev, "--archive", store.URL)
	waitUntilNodeIsReady(t, scheduler)
	time.AfterFunc(time.Second, allowWrites)
	w.runCommand("restore cluster.backup --as-copy %s", flag)
}
