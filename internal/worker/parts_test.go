package worker

import (
	"fmt"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// addParts registers count equal parts of data as the versions after parent, whose order then names them.
func (f *fixture) addParts(parent uint64, data []byte, count int) {
	f.scheduler.commitChange(func() {
		whole := f.scheduler.orders[parent]
		for index := range count {
			start, version := parts.GetBoundary(whole.Chunk.Size, count, index), parent+1+uint64(index)
			content := data[start:parts.GetBoundary(whole.Chunk.Size, count, index+1)]
			part := &pb.ChunkPart{Size: int64(len(content)), Sha256: formatSHA256(content), Root: fmt.Sprintf("%x", blake3.Sum256(content))}
			whole.Chunk.Parts = append(whole.Chunk.Parts, part)
			whole.Parts = append(whole.Parts, &pb.JoinedPart{Version: version, Size: part.Size, Root: part.Root})
			f.scheduler.orders[version] = &pb.DownloadOrder{Chunk: parts.ToSpec(whole.Chunk, index), PartOffset: start, ObjectSize: whole.Chunk.Size}
		}
	})
}

func TestJoinReadsTheOriginOnlyForAPartWithoutAnHonestHolder(t *testing.T) {
	f := newFixture(t)
	data := f.addObject(1, 400_000)
	f.addParts(1, data, 4)
	holder := f.createWorker("holder").startProcess()
	for _, version := range []uint64{2, 3, 4} {
		holder.placeReplica(version)
	}
	holder.requireServes(3, data[100_000:200_000])
	// The forger relays the valid proofs of another part.
	holderURL, forger := holder.newRequest(2).URL, f.cluster.Issue(pki.RoleWorker, "forger")
	forgerAddress := pkitest.Serve(t, forger.ServerTLS(pki.RoleWorker), &httputil.ReverseProxy{
		Transport: f.gateway.Transport,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = holderURL.Scheme, holderURL.Host
			request.Out.URL.Path = strings.Replace(request.In.URL.Path, "/5", "/2", 1)
		},
	})
	f.scheduler.commitChange(func() { f.scheduler.getRecord("forger").spec = &pb.WorkerSpec{Address: forgerAddress} })
	f.scheduler.setEntry("forger", &pb.AssignmentEntry{Version: 5, State: stateListed})
	f.takeRequests()

	joiner := f.createWorker("joiner").startProcess()
	joiner.setState(1, stateAssigned)
	report := joiner.waitForReport(func(report *pb.WorkerReport) bool { return len(report.PeerFaults) > 0 })
	assert.EqualValues(t, 5, report.PeerFaults[0].Version)
	joiner.waitUntilComplete(1)
	joiner.requireServes(1, data)
	assert.EqualValues(t, 300_000, f.takeLowestOffset())
}
