package router_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/routing/blockowner"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

// withoutTimeouts keeps hedges and an owner's timeouts from adding reads on a busy machine.
var withoutTimeouts = map[string]string{"heartbeat_interval": "1m", "repair_delay": "10m"}

func startSite(t *testing.T, overrides map[string]string, count int) ([]*testRouter, []*pb.Relay) {
	t.Parallel()
	return connectSite(t, overrides, count)
}

// connectSite returns routers that all have version 1, which is not new to them, and their entries as owners.
func connectSite(t *testing.T, overrides map[string]string, count int) (routers []*testRouter, owners []*pb.Relay) {
	cluster := fakecluster.New(t, overrides)
	cluster.PutChunks(0, 5000)
	return connectSiteOf(t, cluster, count)
}

func connectSiteOf(t *testing.T, cluster *fakecluster.Cluster, count int) (routers []*testRouter, owners []*pb.Relay) {
	for range count {
		config := router.Config{CacheSize: router.DefaultCacheSize, CacheListenAddress: ":0", ConnectsOnDemand: true}
		r := connectRouter(t, cluster, config)
		r.pinNewest()
		routers, owners = append(routers, r), append(owners, &pb.Relay{Name: "gateway-1", Address: r.GetOwnerAddress()})
	}
	return routers, owners
}

func announceOwners(routers []*testRouter, owners ...*pb.Relay) {
	routers[0].cluster.AnnounceOwners(owners...)
	for _, r := range routers {
		require.Eventually(r.t, func() bool { return r.CountOwners() == len(owners) }, waitTimeout, pollInterval)
	}
}

func countWorkerReads(cluster *fakecluster.Cluster) (count int64) {
	for _, worker := range cluster.Workers {
		count += worker.ReadCount.Load()
	}
	return count
}

func (r *testRouter) assertRows(asRows bool, from, to int64) {
	query, chunk := r.pinNewest()
	expected := fakecluster.FormatRows(chunk.Version, from, to)
	var answer []byte
	var err error
	if asRows {
		answer, err = readAll(query.OpenRows(r.t.Context(), chunk, from, to))
	} else {
		answer, err = readAll(query.OpenBytes(r.t.Context(), chunk, from*fakecluster.RowSize, int64(len(expected))))
	}
	assert.NoError(r.t, err)
	assert.True(r.t, bytes.Equal(expected, answer), "the answer is wrong")
}

func TestHoldersSendNewBlockOnceToSite(t *testing.T) {
	routers, owners := startSite(t, withoutTimeouts, 8)
	announceOwners(routers, owners[:3]...)
	cluster := routers[0].cluster
	readAtOnce := func(read func(r *testRouter, index int64)) (readCount int64) {
		readCount = -countWorkerReads(cluster)
		var readers sync.WaitGroup
		for index, r := range routers {
			readers.Go(func() { read(r, int64(index)) })
		}
		readers.Wait()
		return readCount + countWorkerReads(cluster)
	}
	for _, asRows := range []bool{true, false} {
		cluster.PutChunks(0, 5000)
		assert.EqualValues(t, 1, readAtOnce(func(r *testRouter, _ int64) { r.assertRows(asRows, firstKey, endKey) }))
		// Different ranges of a small chunk are one block.
		cluster.DeleteChunks(0, 5000)
		cluster.PutChunks(0, 500)
		assert.EqualValues(t, 1, readAtOnce(func(r *testRouter, index int64) { r.assertRows(asRows, index, 2*index+1) }))
	}
}

func TestOldBlockGoesToOwnerOnlyAfterRedirect(t *testing.T) {
	routers, owners := startSite(t, withoutTimeouts, 2)
	announceOwners(routers, owners...)
	r := routers[0]
	r.assertRows(true, 0, 10)
	require.Zero(t, r.getCounter("cache_owner_fetches_total", ""))

	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{Redirects: true} })
	r.assertRows(true, 100, 110)
	r.assertRows(true, firstKey, endKey)
	assert.EqualValues(t, 2, r.getCounter("cache_owner_fetches_total", "succeeded"))
	assert.EqualValues(t, 4, countWorkerReads(r.cluster), "only one read is redirected")
	assert.Zero(t, r.CountEjectedWorkers())
}

// encodeAnswer is that of an owner whose object has the rows of rowVersion.
func encodeAnswer(block blockowner.Block, rowVersion uint64) []byte {
	data := fakecluster.FormatRows(rowVersion, 0, 5000)
	var builder proof.Builder
	_, _ = builder.Write(data)
	_, tree := builder.Finish()
	var answer bytes.Buffer
	object, size := bytes.NewReader(data), int64(len(data))
	if block.KeyField == "" {
		_ = proof.Encode(&answer, object, bytes.NewReader(tree), size, block.From, block.To)
	} else {
		start, end := (block.From-1)*fakecluster.RowSize-1, (block.To+1)*fakecluster.RowSize
		_ = proof.EncodeWithRange(&answer, object, bytes.NewReader(tree), size, start, end)
	}
	return append(binary.BigEndian.AppendUint64(nil, uint64(answer.Len())<<32|1), answer.Bytes()...)
}

func TestFailedOwnerAccusesNoWorkerAndFallsBack(t *testing.T) {
	for name, test := range map[string]struct {
		// getAnswer is nil for an owner that hangs.
		getAnswer      func(blockowner.Block) []byte
		expectedResult string
	}{
		"honest":     {func(b blockowner.Block) []byte { return encodeAnswer(b, b.Version) }, "succeeded"},
		"other rows": {func(b blockowner.Block) []byte { return encodeAnswer(b, b.Version+1) }, "forged"},
		"altered byte": {func(b blockowner.Block) []byte {
			answer := encodeAnswer(b, b.Version)
			answer[len(answer)-1]++
			return answer
		}, "forged"},
		"other range": {func(b blockowner.Block) []byte {
			b.From += (b.To - b.From) / 2
			return encodeAnswer(b, b.Version)
		}, "forged"},
		"oversized": {func(blockowner.Block) []byte { return bytes.Repeat([]byte{0xff}, 8) }, "forged"},
		"truncated": {func(b blockowner.Block) []byte { return encodeAnswer(b, b.Version)[:50000] }, "failed"},
		"declined":  {func(blockowner.Block) []byte { return nil }, "failed"},
		"hung":      {nil, "failed"},
	} {
		for kind, asRows := range map[string]bool{"rows": true, "bytes": false} {
			t.Run(name+" "+kind, func(t *testing.T) {
				overrides := withoutTimeouts
				if test.getAnswer == nil {
					overrides = map[string]string{"heartbeat_interval": "10s", "repair_delay": "10m"}
				}
				routers, _ := startSite(t, overrides, 1)
				r := routers[0]
				serveBlock := func(writer http.ResponseWriter, request *http.Request) {
					var block blockowner.Block
					assert.NoError(t, json.NewDecoder(request.Body).Decode(&block))
					if test.getAnswer == nil {
						<-request.Context().Done()
						return
					}
					_, _ = writer.Write(test.getAnswer(block))
				}
				announceOwners(routers, r.cluster.ServeAsOwner("owner", http.HandlerFunc(serveBlock)))
				r.cluster.PutChunks(0, 5000)
				r.assertRows(asRows, firstKey, endKey)
				assert.EqualValues(t, 1, r.getCounter("cache_owner_fetches_total", test.expectedResult))
				assert.Equal(t, test.expectedResult != "succeeded", countWorkerReads(r.cluster) > 0)
				assert.Zero(t, r.getCounter("invalid_proofs_total", ""))
				assert.Zero(t, r.CountEjectedWorkers())
			})
		}
	}
}

func TestOwnerPassesOnNoForgeryOfWorker(t *testing.T) {
	for name, fault := range listForgeries() {
		t.Run(name, func(t *testing.T) {
			routers, owners := startSite(t, withoutTimeouts, 2)
			routers[0].cluster.AnnounceOwners(owners[1])
			r, owner := routers[0], routers[1]
			require.Eventually(t, func() bool { return r.CountOwners() == 1 }, waitTimeout, pollInterval)
			r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
				if countWorkerReads(r.cluster) == 1 {
					return fault
				}
				return fakecluster.Fault{}
			})
			// One forgery has the rows of version 2.
			r.cluster.PutChunks(0, 5000)
			r.cluster.PutChunks(0, 5000)
			owner.pinNewest()
			r.assertRows(true, firstKey, endKey)
			assert.EqualValues(t, 1, r.getCounter("cache_owner_fetches_total", "succeeded"))
			assert.Zero(t, r.CountEjectedWorkers())
			assert.Equal(t, 1, owner.CountEjectedWorkers())
		})
	}
}

// The owner's snapshot cannot tell a false claim from a version that it has yet to receive.
func TestOwnerAccusesNoWorkerOnClaimOfGateway(t *testing.T) {
	routers, owners := startSite(t, withoutTimeouts, 1)
	owner := routers[0]
	_, chunk := owner.pinNewest()
	postBlock := func(role pki.Role, block blockowner.Block) (status, size int, err error) {
		client := pkitest.NewHTTPClient(t, owner.cluster.Issue(role, "caller"), pki.RoleGateway, "")
		client.Timeout = waitTimeout
		body, _ := json.Marshal(block)
		response, err := client.Post("https://"+owners[0].GetAddress()+"/v1/block", "", bytes.NewReader(body))
		if err != nil {
			return 0, 0, err
		}
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		return response.StatusCode, len(answer), err
	}
	valid := blockowner.Block{Key: blockowner.Key{Version: 1, Root: chunk.Root, Size: chunk.Size, To: 10}}
	valid.Holders = []uint32{1, 2, 3, 99}
	for name, alter := range map[string]func(*blockowner.Block){
		"root":      func(b *blockowner.Block) { b.Root[0]++ },
		"key field": func(b *blockowner.Block) { b.KeyField = "other" },
		"version":   func(b *blockowner.Block) { b.Version = 77 },
	} {
		claim := valid
		alter(&claim)
		status, size, err := postBlock(pki.RoleGateway, claim)
		require.NoError(t, err, name)
		assert.Equal(t, []int{http.StatusOK, 0}, []int{status, size}, name)
	}
	assert.Zero(t, owner.CountEjectedWorkers())
	assert.Zero(t, owner.getCounter("invalid_proofs_total", ""))

	_, size, err := postBlock(pki.RoleGateway, valid)
	require.NoError(t, err)
	assert.Positive(t, size)
	_, _, err = postBlock(pki.RoleWorker, valid)
	require.Error(t, err)
	valid.To = chunk.Size + 1
	status, _, _ := postBlock(pki.RoleGateway, valid)
	assert.Equal(t, http.StatusBadRequest, status)
}

func TestOwnerServesVersionThatItsSnapshotLacks(t *testing.T) {
	routers, owners := startSite(t, withoutTimeouts, 2)
	r, owner := routers[0], routers[1]
	r.cluster.AnnounceOwners(owners[1])
	require.Eventually(t, func() bool { return r.CountOwners() == 1 }, waitTimeout, time.Millisecond)
	defer owner.PauseUpdates()()
	r.cluster.PutChunks(0, 5000)
	r.assertRows(true, firstKey, endKey)
	assert.EqualValues(t, 1, r.getCounter("cache_owner_fetches_total", "succeeded"))
	assert.EqualValues(t, 1, owner.getCounter("read_attempts_total", "first"))
}

// The list of owners follows a revocation only with a later heartbeat, and workers refuse the owner's reads until then.
func TestRevokedOwnerGetsNoRequest(t *testing.T) {
	routers, _ := startSite(t, withoutTimeouts, 1)
	r := routers[0]
	announceOwners(routers, r.cluster.ServeAsOwner("owner", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the revoked owner has received a request")
	})))
	r.cluster.Publish(&pb.SnapshotDelta{
		Settings: r.cluster.Snapshot().Settings().ToProto(), RevokedNodes: []string{"owner"},
	})
	r.cluster.PutChunks(0, 5000)
	r.assertRows(true, firstKey, endKey)
	assert.Zero(t, r.CountOwners())
}
