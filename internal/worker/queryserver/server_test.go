package queryserver_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const rowSize = 100

func generateRows(from, to int) string {
	var text strings.Builder
	for key := from; key < to; key++ {
		fmt.Fprintf(&text, "{\"key\":%8d,\"text\":\"%073d\"}\n", key, key)
	}
	return text.String()
}

type fixture struct {
	*queryserver.Server
	store     *chunkstore.Store
	directory string
}

// newFixture stores the objects as versions 1, 2 and so on.
func newFixture(t testing.TB, config queryserver.Config, objects ...string) fixture {
	directory := t.TempDir()
	store, err := chunkstore.Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	for index, object := range objects {
		chunk := &pb.ChunkSpec{End: 1 << 40, Size: int64(len(object)), Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(object)))}
		partial, err := store.OpenDownload(uint64(index+1), &pb.DownloadOrder{Chunk: chunk, Published: true})
		require.NoError(t, err)
		_, err = partial.WriteAt([]byte(object), 0)
		require.NoError(t, err)
		require.NoError(t, partial.Commit())
	}
	config.Store = store
	server, err := queryserver.New(config)
	require.NoError(t, err)
	return fixture{server, store, directory}
}

func (f fixture) sendRequest(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, workerapi.VersionPrefix+path, strings.NewReader(body))
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, request)
	return recorder
}

func (f fixture) damageByte(t *testing.T, version uint64, offset int64) {
	file, err := os.OpenFile(workerfiles.FindPath(f.directory, "chunks", version), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{'X'}, offset)
	require.NoError(t, err)
}

func TestByteRanges(t *testing.T) {
	f := newFixture(t, queryserver.Config{}, "0123456789")
	for header, expected := range map[string]struct {
		status             int
		body, contentRange string
	}{
		"":                            {200, "0123456789", ""},
		"bytes=2-4":                   {206, "234", "bytes 2-4/10"},
		"bytes=8-":                    {206, "89", "bytes 8-9/10"},
		"bytes=-3":                    {206, "789", "bytes 7-9/10"},
		"bytes=-30":                   {206, "0123456789", "bytes 0-9/10"},
		"bytes=9-9223372036854775807": {206, "9", "bytes 9-9/10"},
		"bytes=10-":                   {416, "", "bytes */10"},
		"bytes=-0":                    {416, "", "bytes */10"},
		"bytes=4-2":                   {400, "", ""},
		"bytes=0-1,3-4":               {400, "", ""},
	} {
		response := f.sendRequest(http.MethodGet, "1", "", "Range", header)
		assert.Equal(t, expected.status, response.Code, header)
		assert.Equal(t, expected.contentRange, response.Header().Get("Content-Range"), header)
		if expected.body != "" {
			assert.Equal(t, expected.body, response.Body.String())
			assert.EqualValues(t, len(expected.body), response.Result().ContentLength)
		}
	}
	response := f.sendRequest(http.MethodHead, "1", "")
	assert.Equal(t, "10", response.Header().Get("Content-Length"))
	assert.Zero(t, response.Body.Len())
}

func TestErrorStatuses(t *testing.T) {
	f := newFixture(t, queryserver.Config{}, generateRows(0, 2), "PAR1")
	for path, expected := range map[string]int{
		"3":                                workerapi.StatusNotHeld,
		"2":                                http.StatusOK,
		"2/rows-proof?from=0&to=1":         workerapi.StatusNotRows,
		"1/rows-proof?from=0":              http.StatusBadRequest,
		"1/rows-proof?from=1&to=0":         http.StatusBadRequest,
		"1/rows-proof?from=0&to=1&start=x": http.StatusBadRequest,
		"1/query?from=0&to=1":              http.StatusBadRequest,
		"../store.json":                    http.StatusBadRequest,
	} {
		assert.Equal(t, expected, f.sendRequest(http.MethodGet, path, "").Code, path)
	}
	assert.Equal(t, workerapi.StatusNoEngine, f.sendRequest(http.MethodPost, "1/query?from=0&to=1", "").Code)
}

func TestCorruptionFailsOrAbortsResponse(t *testing.T) {
	object, reports := generateRows(0, 5000), make(chan uint64, 2)
	f := newFixture(t, queryserver.Config{OnCorrupt: func(version uint64, _ error) { reports <- version }}, generateRows(0, 4000), object)
	f.damageByte(t, 1, 10)
	response := f.sendRequest(http.MethodGet, "1", "", "Range", "bytes=0-99")
	assert.Equal(t, workerapi.StatusCorrupt, response.Code)
	assert.Empty(t, response.Header().Get("Content-Length")+response.Header().Get("Content-Range"))
	assert.EqualValues(t, 1, <-reports)

	f.damageByte(t, 2, 400_000)
	server := httptest.NewServer(f)
	defer server.Close()
	aborted, err := http.Get(server.URL + workerapi.GetVersionPath(2))
	require.NoError(t, err)
	defer aborted.Body.Close()
	prefix, err := io.ReadAll(aborted.Body)
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	assert.True(t, strings.HasPrefix(object, string(prefix)))
	assert.EqualValues(t, 2, <-reports)
}

func TestQueryCapacityQueuesBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, queryserver.Config{QueryCapacity: 90, GetCaller: getCaller}, "data")
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				assert.Contains(t, []int{http.StatusOK, workerapi.StatusOverloaded}, f.sendRequest(http.MethodGet, "1", "").Code)
			})
		}
		synctest.Wait()
		assert.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "1", "", "Role", "worker").Code)
		requests.Wait()
		assert.EqualValues(t, 100-9-4, f.GetStatistics().Overloads, "a burst of 9 and a queue of 4")
	})
}

func getCaller(request *http.Request) pki.Identity {
	return pki.Identity{Role: pki.Role(request.Header.Get("Role")), Name: request.Header.Get("Name")}
}

func TestUploadLimitAndPeerBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		object, chargedBytes := generateRows(0, 1000), 0
		f := newFixture(t, queryserver.Config{UploadLimit: 10_000, GetCaller: getCaller, WaitPeerBudget: func(_ context.Context, count int) (int, error) {
			chargedBytes += min(count, 700)
			return min(count, 700), nil
		}}, object)
		start := time.Now()
		assert.Equal(t, object, f.sendRequest(http.MethodGet, "1", "").Body.String())
		assert.InDelta(t, 9.9, time.Since(start).Seconds(), 0.01)
		assert.Zero(t, chargedBytes)
		assert.Equal(t, object, f.sendRequest(http.MethodGet, "1", "", "Role", "worker").Body.String())
		assert.Equal(t, len(object), chargedBytes)
	})
}

func TestStalledClientDoesNotBlockDelete(t *testing.T) {
	f := newFixture(t, queryserver.Config{GetMaxQueryDuration: func() time.Duration { return time.Second }}, strings.Repeat("x", 32<<20))
	server := httptest.NewServer(f)
	defer server.Close()
	response, err := http.Get(server.URL + workerapi.GetVersionPath(1))
	require.NoError(t, err)
	defer response.Body.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, f.store.Delete(ctx, 1))
	_, err = io.Copy(io.Discard, response.Body)
	assert.Error(t, err)
}

func TestEngineProxy(t *testing.T) {
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query, _ := io.ReadAll(request.Body)
		parameters := request.URL.Query()
		switch string(query) {
		case "invalid":
			http.Error(writer, "syntax error", http.StatusBadRequest)
		case "gone":
			writer.WriteHeader(http.StatusGone)
		case "truncated":
			writer.Header().Set("Content-Length", "100")
			fmt.Fprint(writer, "short")
		default:
			data, _ := os.ReadFile(parameters.Get(queryserver.EnginePathParameter))
			fmt.Fprintf(writer, "%s %s %s %s %s", data, parameters.Get("from"), parameters.Get("to"), query, request.Header.Get("Content-Type"))
		}
	}))
	defer engine.Close()
	f := newFixture(t, queryserver.Config{EngineURL: engine.URL}, "PAR1", "PAR2")
	const path = "1/query?from=3&to=7&path=other"
	assert.Equal(t, "PAR1 3 7 count text/sql", f.sendRequest(http.MethodPost, path, "count", "Content-Type", "text/sql").Body.String())
	response := f.sendRequest(http.MethodPost, path, "invalid")
	assert.Equal(t, http.StatusBadRequest, response.Code)
	assert.Contains(t, response.Body.String(), "syntax error")
	assert.Equal(t, http.StatusBadGateway, f.sendRequest(http.MethodPost, path, "gone").Code)
	assert.Equal(t, http.StatusBadGateway, f.sendRequest(http.MethodPost, path, "truncated").Code)
	assert.Contains(t, f.sendRequest(http.MethodPost, path, strings.Repeat("x", queryserver.MaxQuerySize+1)).Body.String(), "limit of 4 MiB")
	f.damageByte(t, 2, 0)
	assert.Equal(t, workerapi.StatusCorrupt, f.sendRequest(http.MethodPost, "2/query?from=0&to=1", "count").Code)

	_, err := queryserver.New(queryserver.Config{EngineURL: "engine:9000"})
	assert.ErrorContains(t, err, `"engine:9000"`)
}

type discardWriter struct{ header http.Header }

func (w discardWriter) Header() http.Header          { return w.header }
func (discardWriter) Write(data []byte) (int, error) { return len(data), nil }
func (discardWriter) WriteHeader(int)                {}

func BenchmarkRead4KiB(b *testing.B) {
	for _, size := range []int{5e6, 500e6} {
		f := newFixture(b, queryserver.Config{}, generateRows(0, size/rowSize))
		requests := map[string][]*http.Request{}
		for range 4096 {
			key := rand.IntN(size/rowSize - 41)
			request := httptest.NewRequest(http.MethodGet, workerapi.GetVersionPath(1), nil)
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", key*rowSize, key*rowSize+4095))
			requests["bytes"] = append(requests["bytes"], request)
			requests["rows"] = append(requests["rows"], httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/versions/1/rows-proof?from=%d&to=%d", key, key+41), nil))
		}
		for _, kind := range []string{"bytes", "rows"} {
			b.Run(fmt.Sprintf("%s/%dMB", kind, size/1e6), func(b *testing.B) {
				writer := discardWriter{http.Header{}}
				for index := 0; b.Loop(); index++ {
					f.ServeHTTP(writer, requests[kind][index%4096])
				}
			})
		}
		require.Zero(b, f.GetStatistics().Failures)
	}
}
