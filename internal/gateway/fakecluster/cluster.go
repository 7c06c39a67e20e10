// Package fakecluster runs a scripted scheduler and workers on loopback, with
// real TLS, for the tests of package router and package gateway.
package fakecluster

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Dataset is the name of the cluster's only dataset.
const Dataset = "events"

// RowSize is the length of every row, in bytes.
const RowSize = 64

// Cluster is one scheduler and three workers, each of which holds every version.
type Cluster struct {
	Workers []*Worker
	// Replicas are the IDs of the workers that PutChunks lists, initially all.
	Replicas []uint32
	// These are the fields of the same names in each Welcome.
	AbsentWorkers  []*pb.WorkerContact
	EpochStart     uint64
	SignedPosition []byte
	// Silent makes the scheduler send no heartbeats.
	Silent atomic.Bool
	// IsDown makes the scheduler refuse new streams.
	IsDown atomic.Bool
	// RequestsTestReads is the field of that name in each heartbeat.
	RequestsTestReads atomic.Bool
	// LastReport is the newest report of any gateway.
	LastReport atomic.Pointer[pb.GatewayReport]

	t                testing.TB
	id               string
	identities       *pkitest.Cluster
	schedulerAddress string
	current          atomic.Pointer[snapshot.Snapshot]

	// contents caches the bytes of each version.
	contents sync.Map

	// mutex orders the updates of all streams.
	mutex           sync.Mutex
	streams         map[chan *pb.GatewayUpdate]bool
	retiredReplicas []*pb.RetiredReplica
}

// New starts a cluster that runs until the test ends. overrides are cluster settings.
func New(t testing.TB, overrides map[string]string) *Cluster {
	// A read fails after one heartbeat interval without data, which a busy machine must not cause.
	values := map[string]string{"cycle": "100ms", "heartbeat_interval": "1s"}
	maps.Copy(values, overrides)
	clusterSettings, err := settings.Default().With(values)
	require.NoError(t, err)

	c := &Cluster{Replicas: []uint32{1, 2, 3}, t: t, id: rand.Text(), identities: pkitest.New(t), streams: map[chan *pb.GatewayUpdate]bool{}}
	c.current.Store(snapshot.Empty())
	delta := &pb.SnapshotDelta{Settings: clusterSettings.ToProto(), Datasets: []*pb.Dataset{{Name: Dataset, Replicas: 3, KeyField: "key"}}, ProofsRequired: true}
	for id := uint32(1); id <= 3; id++ {
		worker := c.startWorker(fmt.Sprint("worker-", id))
		c.Workers = append(c.Workers, worker)
		delta.Workers = append(delta.Workers, &pb.RoutingWorker{Id: id, Name: worker.Name, Address: worker.Address, Operator: fmt.Sprint("operator-", id), Liveness: pb.Liveness_LIVENESS_ALIVE})
	}
	c.Publish(delta)
	c.startScheduler()
	return c
}

// CreateToken returns a join token of the role gateway.
func (c *Cluster) CreateToken() string {
	return c.identities.CreateToken(pki.RoleGateway, "gateway-1", c.schedulerAddress)
}

// Issue returns the credentials of a node.
func (c *Cluster) Issue(role pki.Role, name string) *pki.Credentials {
	return c.identities.Issue(role, name)
}

// Snapshot returns the newest snapshot.
func (c *Cluster) Snapshot() *snapshot.Snapshot { return c.current.Load() }

// Publish numbers the delta, sends it to all gateways, and returns its number.
// Only one goroutine may publish.
func (c *Cluster) Publish(delta *pb.SnapshotDelta) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delta.Base = c.Snapshot().Number()
	delta.Number = max(delta.Number, delta.Base+1)
	delta.ProofsRequired = delta.ProofsRequired || c.Snapshot().AreProofsRequired()
	next, err := c.Snapshot().Advance(delta)
	require.NoError(c.t, err)
	for _, chunk := range delta.Chunks {
		if former := c.Snapshot().Version(chunk.Version); former != nil {
			for _, id := range former.Replicas {
				if !slices.Contains(chunk.Replicas, id) {
					c.retiredReplicas = append(c.retiredReplicas, &pb.RetiredReplica{Version: chunk.Version, Worker: id, RetiredIn: delta.Number})
				}
			}
		}
	}
	c.current.Store(next)
	for stream := range c.streams {
		stream <- &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: delta}}
	}
	return delta.Number
}

// PutChunks publishes one change that adds a chunk between each pair of adjacent
// bounds, and replaces the chunks that those overlap.
func (c *Cluster) PutChunks(bounds ...int64) uint64 {
	current := c.Snapshot()
	number := current.Number() + 1
	delta := &pb.SnapshotDelta{LastVersion: current.LastVersion()}
	for old := range current.Chunks(Dataset, bounds[0], bounds[len(bounds)-1]) {
		delta.Chunks = append(delta.Chunks, encodeChunk(old, number))
	}
	for index, end := range bounds[1:] {
		delta.Chunks = append(delta.Chunks, c.addVersion(delta, bounds[index], end, delta.LastVersion+1))
	}
	return c.Publish(delta)
}

func encodeChunk(chunk *snapshot.Chunk, replacedAt uint64) *pb.RoutingChunk {
	return &pb.RoutingChunk{
		Version: chunk.Version, Dataset: Dataset, Start: chunk.Start, End: chunk.End, Size: chunk.Size,
		Replicas: chunk.Replicas, VisibleFrom: chunk.VisibleFrom, ReplacedAt: replacedAt, Sha256: chunk.SHA256[:], Root: chunk.Root[:], Format: chunk.Format,
		RowsChangedAt: chunk.RowsChangedAt(),
	}
}

// addVersion takes the next version ID of delta for the rows [start, end) of rowVersion.
func (c *Cluster) addVersion(delta *pb.SnapshotDelta, start, end int64, rowVersion uint64) *pb.RoutingChunk {
	delta.LastVersion++
	entry, _ := c.contents.LoadOrStore(delta.LastVersion, newContent(FormatRows(rowVersion, start, end)))
	stored := entry.(*content)
	return &pb.RoutingChunk{
		Version: delta.LastVersion, Dataset: Dataset, Start: start, End: end, Size: int64(len(stored.data)),
		Replicas: c.Replicas, VisibleFrom: c.Snapshot().Number() + 1, Sha256: stored.sha256[:], Root: stored.root[:], Format: pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES,
	}
}

// PutLargeRow publishes the chunk [0, 1), whose only row has size bytes.
func (c *Cluster) PutLargeRow(size int) {
	c.contents.Store(c.Snapshot().LastVersion()+1, newContent(fmt.Appendf(nil, "{\"key\":0,\"text\":%q}\n", bytes.Repeat([]byte("x"), size-len(`{"key":0,"text":""}`)-1))))
	c.PutChunks(0, 1)
}

// FormatRows returns the rows of a version with keys in [from, to). Every key has one row.
func FormatRows(version uint64, from, to int64) []byte {
	var text bytes.Buffer
	for key := from; key < to; key++ {
		fmt.Fprintf(&text, "%-*s}\n", RowSize-len("}\n"), fmt.Sprintf(`{"key":%d,"version":%d`, key, version))
	}
	return text.Bytes()
}

// content is a stored copy.
type content struct {
	data, tree []byte
	root       proof.Root
	sha256     [sha256.Size]byte
}

func newContent(data []byte) *content {
	var builder proof.Builder
	_, _ = builder.Write(data)
	root, tree := builder.Finish()
	return &content{data, tree, root, sha256.Sum256(data)}
}

func (c *Cluster) getContent(version uint64, start, end int64) *content {
	stored, found := c.contents.Load(version)
	if !found {
		stored, _ = c.contents.LoadOrStore(version, newContent(FormatRows(version, start, end)))
	}
	return stored.(*content)
}

// FormatAnswer returns the correct answer of a rows query in the newest snapshot.
func (c *Cluster) FormatAnswer(from, to int64) (rows []byte) {
	for chunk := range c.Snapshot().Chunks(Dataset, from, to) {
		rows = append(rows, FormatRows(chunk.Version, max(from, chunk.Start), min(to, chunk.End))...)
	}
	return rows
}
