package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	parquetwriter "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquet "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// isolationCluster has a confined publisher of the dataset that is named like the running subtest.
type isolationCluster struct {
	workspace
	dev       *devCluster
	gateway   node
	dataset   string
	publisher *pki.Credentials
}

// loadCall makes one request of a load, and returns its status and the start of its answer.
type loadCall func(ctx context.Context) string

func readOutcome(response *http.Response, err error) string {
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 1000))
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%d %s", response.StatusCode, start)
}

func (c isolationCluster) newQuery(suffix string) loadCall {
	return func(ctx context.Context) string {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, c.gateway.URL+"/v1/datasets/"+c.dataset+suffix, nil)
		return readOutcome(httpClient.Do(request))
	}
}

// newCall returns a call of the leader. getBody takes a number that no other call has.
func (c isolationCluster) newCall(credentials *pki.Credentials, method string, getBody func(number int64) string) loadCall {
	leader := c.dev.getNode(c.getStatus().Leader)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientTLS(pki.RoleScheduler, leader.Name)}}
	c.t.Cleanup(client.CloseIdleConnections)
	var callCount atomic.Int64
	return func(ctx context.Context) string {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, leader.URL+"/chunksched.v1.SchedulerService/"+method, strings.NewReader(getBody(callCount.Add(1))))
		request.Header.Set("Content-Type", "application/json")
		return readOutcome(client.Do(request))
	}
}

func (c isolationCluster) newPublisherCall(method, body string) loadCall {
	return c.newCall(c.publisher, method, func(int64) string { return body })
}

// submitChange returns the ID of the change that has the JSON fields.
func (c isolationCluster) submitChange(fields string) string {
	outcome := c.newPublisherCall("SubmitChange", fmt.Sprintf(`{"change":{"dataset":%q,%s}}`, c.dataset, fields))(c.t.Context())
	require.Regexp(c.t, `^200 .*"id": ?"\d+"`, outcome)
	_, rest, _ := strings.Cut(outcome, `"id":`)
	return strings.Split(rest, `"`)[1]
}

// storeObject writes content into the origin, and returns the JSON fields that name it in a ChunkSpec.
func (c isolationCluster) storeObject(content string) string {
	origin := c.dev.listNodes("origin")[0]
	directory := filepath.Join(origin.DataDirectory, "objects", c.dataset)
	require.NoError(c.t, os.MkdirAll(directory, 0o700))
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "object"), []byte(content), 0o600))
	return fmt.Sprintf(`"url":"%s/%s/object","size":%d,"sha256":"%x"`, origin.URL, c.dataset, len(content), sha256.Sum256([]byte(content)))
}

func (c isolationCluster) putFile(name, content string, end int) {
	c.writeFile(name, content)
	c.runCommand("chunk put %s %s --range 0:%d --wait", c.dataset, name, end)
}

func (c isolationCluster) newCommandCall(arguments string) loadCall {
	return func(context.Context) string {
		_, stderr, err := c.tryCommand("%s --config %s/client.yaml", arguments, c.dataset)
		return fmt.Sprint(err, " ", stderr)
	}
}

func joinItems(count int, formatItem func(index int) string) string {
	items := make([]string, count)
	for index := range items {
		items[index] = formatItem(index)
	}
	return strings.Join(items, ",")
}

// buildEmptyParquet returns a file without rows, whose columns are inside one group.
func buildEmptyParquet(t *testing.T, names ...string) string {
	elements := []parquet.SchemaElement{{NumChildren: thrift.New[int32](1)}, {Name: "group", NumChildren: thrift.New(int32(len(names)))}}
	for _, name := range names {
		elements = append(elements, parquet.SchemaElement{Name: name, Type: thrift.New(parquet.Int64)})
	}
	footer, err := thrift.Marshal(&thrift.CompactProtocol{}, &parquet.FileMetaData{Schema: elements})
	require.NoError(t, err)
	return "PAR1" + string(binary.LittleEndian.AppendUint32(footer, uint32(len(footer)))) + "PAR1"
}

// isolationLoads are the requests with which one client or publisher has crashed or stalled a node.
var isolationLoads = []struct {
	name        string
	concurrency int
	// expectedOutcome is a regular expression. A match shows that the load has reached the intended code.
	expectedOutcome string
	prepare         func(c isolationCluster) loadCall
}{
	{"long-filter-paths", 32, `^400 `, func(c isolationCluster) loadCall {
		c.putFile("rows.jsonl", buildRows(0, 1000, 1), 1000)
		return c.newQuery("/rows?where=" + strings.Repeat("a.", 15_000) + "a:1")
	}},
	{"oversized-schemas", 4, `exceed the limit`, func(c isolationCluster) loadCall {
		c.runCommand("dataset set %s --format parquet", c.dataset)
		object := c.storeObject(buildEmptyParquet(c.t, strings.Repeat("\x01", 30_000_000)))
		var id string
		for key := range 8 {
			id = c.submitChange(fmt.Sprintf(`"allowEmpty":true,"add":[{"start":%d,"end":%d,%s}]`, key, key+1, object))
		}
		getChange, describe := c.newPublisherCall("GetChange", fmt.Sprintf(`{"id":%q,"waitMilliseconds":1000}`, id)), c.newQuery("")
		return func(ctx context.Context) string { return getChange(ctx) + describe(ctx) }
	}},
	{"stalled-readers-of-a-large-row", 100, `^200$`, func(c isolationCluster) loadCall {
		type row struct {
			Key    int64    `parquet:"key"`
			Values []string `parquet:"values,list"`
		}
		c.putFile("row.parquet", formattest.EncodeParquet(c.t, []row{{0, strings.Fields(strings.Repeat(strings.Repeat("a", 1500)+" ", 10_000))}}), 1)
		var unreadCount atomic.Int64
		return func(ctx context.Context) string {
			if unreadCount.Add(1) > 100 {
				<-ctx.Done()
				return ""
			}
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, c.gateway.URL+"/v1/datasets/"+c.dataset+"/rows", nil)
			response, err := httpClient.Do(request)
			if err != nil {
				return err.Error()
			}
			context.AfterFunc(ctx, func() { response.Body.Close() })
			return fmt.Sprint(response.StatusCode)
		}
	}},
	{"refused-batches", 4, `^200 `, func(c isolationCluster) loadCall {
		changes := joinItems(100_000, func(int) string { return fmt.Sprintf(`{"dataset":%q}`, c.dataset) })
		return c.newCall(c.publisher, "SubmitChanges", func(number int64) string { return fmt.Sprintf(`{"callId":"%d","changes":[%s]}`, number, changes) })
	}},
	{"schema-checks", 16, `^200 `, func(c isolationCluster) loadCall {
		columns := joinItems(50_000, func(index int) string { return fmt.Sprintf(`"%d":""`, index) })
		return c.newPublisherCall("CheckSchema", fmt.Sprintf(`{"dataset":%q,"keys":{"end":1},"columns":{%s}}`, c.dataset, columns))
	}},
	{"reruns-over-deleted-ranges", 8, `^200 .*delet`, func(c isolationCluster) loadCall {
		const rangeCount = 16_000
		c.submitChange(`"replace":[` + joinItems(rangeCount, func(index int) string { return fmt.Sprintf(`{"start":%d,"end":%d}`, 2*index, 2*index+1) }) + `]`)
		change := fmt.Sprintf(`{"dataset":%q,"add":[{"end":%d,%s}]}`, c.dataset, 2*rangeCount, c.storeObject(buildRows(0, 1, 1)))
		return c.newCall(c.publisher, "SubmitChanges", func(number int64) string {
			// The full batches can outlast the test, so the last caller sends small ones for the outcome.
			changeCount := 4000
			if number >= 8 {
				changeCount = 1
			}
			return `{"changes":[` + joinItems(changeCount, func(int) string { return change }) + `]}`
		})
	}},
	{"scans-of-a-large-row-group", 24, `^200 \{"key":7,`, func(c isolationCluster) loadCall {
		type row struct {
			Key  int64  `parquet:"key"`
			Text string `parquet:"text"`
		}
		rows := make([]row, 50_000)
		for key := range rows {
			rows[key] = row{int64(key), strings.Repeat(fmt.Sprintf("%032x", key), 8)}
		}
		c.putFile("rows.parquet", formattest.EncodeParquet(c.t, rows, parquetwriter.PageBufferSize(32<<20)), len(rows))
		return c.newQuery("/rows?from=7&to=8")
	}},
	{"short-filters", 32, `^200 \{"key":7,`, func(c isolationCluster) loadCall {
		c.putFile("rows.jsonl", buildRows(0, 20_000, 1), 20_000)
		return c.newQuery("/rows?where=key:7")
	}},
	{"scans-of-a-wide-table", 2, `^200 \{"`, func(c isolationCluster) loadCall {
		columns, row := parquetwriter.Group{"key": parquetwriter.Int(64)}, map[string]any{"key": int64(0)}
		for index := range 20_000 {
			name := fmt.Sprintf("sample_%06d", index)
			columns[name], row[name] = parquetwriter.Int(64), int64(1)
		}
		c.putFile("wide.parquet", formattest.EncodeParquet(c.t, []map[string]any{row}, parquetwriter.NewSchema("row", columns), parquetwriter.PageBufferSize(64)), 1)
		return c.newQuery("/rows")
	}},
	{"followers-of-a-sparse-import", 500, `^200 .*1000000000000000`, func(c isolationCluster) loadCall {
		c.runCommand("dataset set %s --format opaque --replicas 1", c.dataset)
		follow, object := c.newQuery("/changes?wait=5m&since="+c.getBase()), c.storeObject("x")
		c.submitChange(`"add":[` + joinItems(300, func(index int) string {
			return fmt.Sprintf(`{"start":%d,"end":%d,%s}`, 1e15+10*int64(index), 1e15+10*int64(index)+5, object)
		}) + `]`)
		return follow
	}},
	{"revocations", 8, `^200 `, func(c isolationCluster) loadCall {
		admin := loadCredentials(c.t, c.getPath("cluster", "pki", "admin"))
		return c.newCall(admin, "RevokeNode", func(number int64) string { return fmt.Sprintf(`{"name":"%064d"}`, number) })
	}},
	{"invalid-compressed-input", 1, `exceeds the limit`, func(c isolationCluster) loadCall {
		c.writeFile("zeros.jsonl.zst", strings.Repeat(formattest.CompressZstd(strings.Repeat("\x00", 16<<20)), 4))
		return c.newCommandCall("chunk put " + c.dataset + " zeros.jsonl.zst --range 0:10")
	}},
	{"manifest-of-commas", 1, `exceeds`, func(c isolationCluster) loadCall {
		c.writeFile("commas.csv", "start,end,url,size,sha256\n"+strings.Repeat(",", 20<<20))
		return c.newCommandCall("chunk import " + c.dataset + " commas.csv")
	}},
	// This is last, because its change stays pending.
	{"polls-of-a-large-change", 500, `^200 .*PENDING`, func(c isolationCluster) loadCall {
		c.runCommand("dataset set %s --format opaque", c.dataset)
		// No worker has space for these chunks.
		id := c.submitChange(`"add":[` + joinItems(50_000, func(key int) string {
			return fmt.Sprintf(`{"start":%d,"end":%d,"url":"%s/%s/%[1]d","size":500000000,"sha256":"%064[1]x","root":"%064[2]x"}`, key, key+1, c.dev.listNodes("origin")[0].URL, c.dataset)
		}) + `]`)
		return c.newPublisherCall("GetChange", fmt.Sprintf(`{"id":%q,"waitMilliseconds":2000}`, id))
	}},
}

// startLoad repeats call until the test ends, and returns once an outcome has matched expectedOutcome.
func startLoad(t *testing.T, call loadCall, concurrency int, expectedOutcome string) {
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	var lastOutcome atomic.Value
	var hasMatched atomic.Bool
	pattern := regexp.MustCompile("(?s)" + expectedOutcome)
	for range concurrency {
		callers.Go(func() {
			for t.Context().Err() == nil {
				outcome := call(t.Context())
				lastOutcome.Store(outcome)
				hasMatched.CompareAndSwap(false, pattern.MatchString(outcome))
				// The pause leaves CPU time to the tests that run in parallel.
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.True(t, hasMatched.Load(), "no outcome matches %q; the last is %q", expectedOutcome, lastOutcome.Load())
	}, testTimeout, 10*time.Millisecond)
}

// newClientFrom returns a client with the address 127.0.0.host, by which a gateway identifies it.
func newClientFrom(host byte) *http.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	return &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true, DisableCompression: true}, Timeout: testTimeout}
}

// prepareOtherClients returns a function that requires three puts of another publisher, and six queries of 127.0.0.2 at gatewayURL, to succeed.
func (w workspace) prepareOtherClients(gatewayURL string) (requireService func(w workspace)) {
	w.runCommand("dataset create other")
	w.runCommand("token create --role publisher --name other --dataset other --output other")
	otherClient, key := newClientFrom(2), 0
	return func(w workspace) {
		for range 3 {
			key++
			rows := buildRows(key, key+1, 1)
			w.writeFile("other.jsonl", rows)
			put := runJSONCommand[struct{ Snapshot uint64 }](w, "chunk put other other.jsonl --range %d:%d --wait --timeout 1m --config other/client.yaml", key, key+1)
			// The filter needs the processors and the memory that the scans of a load use.
			for _, selection := range []string{fmt.Sprint("from=", key), fmt.Sprint("where=key:", key)} {
				url := fmt.Sprintf("%s/v1/datasets/other/rows?min_snapshot=%d&%s", gatewayURL, put.Snapshot, selection)
				require.Equal(w.t, "200 "+rows, readOutcome(otherClient.Get(url)), selection)
			}
		}
	}
}

func TestOtherClientsAreServedDuringEachLoad(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	for _, limited := range append(dev.listNodes("scheduler"), dev.listNodes("gateway")...) {
		require.NoError(t, unix.Prlimit(limited.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: 3 << 30, Max: 3 << 30}, nil))
	}
	requireService := w.prepareOtherClients(dev.getNode("gateway-1").URL)
	for _, load := range isolationLoads {
		t.Run(load.name, func(t *testing.T) {
			c := isolationCluster{workspace: w, dev: dev, gateway: dev.getNode("gateway-1"), dataset: load.name}
			c.t = t
			c.runCommand("dataset create %s", c.dataset)
			c.runCommand("token create --role publisher --name %s --dataset %[1]s --output %[1]s", c.dataset)
			c.publisher = loadCredentials(t, c.getPath(c.dataset))
			startLoad(t, load.prepare(c), load.concurrency, load.expectedOutcome)
			requireService(c.workspace)
			for _, running := range dev.Nodes {
				require.NoError(t, unix.Kill(running.PID, 0), "%s has exited", running.Name)
			}
		})
	}
}
