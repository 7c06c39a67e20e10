package router

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// drawTestScan returns a test read that looks a random value up in a declared index, or nil if the dataset has none.
// Its answer needs no row, so an honest worker can prove it whatever the chunk's index, or its decoder.
func (r *Router) drawTestScan(test gatewaycore.TestRead) (a *attempt, checkBody func(io.Reader) error) {
	chunk := test.Chunk
	dataset := r.selector.Snapshot().Dataset(chunk.Dataset())
	if dataset == nil || len(dataset.Indexes) == 0 || chunk.Format != format.Zip || chunk.IsPart() {
		return nil, nil
	}
	declared := dataset.Indexes[rand.IntN(len(dataset.Indexes))]
	fields, err := indexscan.ParseFields(declared)
	if err != nil || len(fields) == 0 {
		return nil, nil
	}
	condition := fields[rand.IntN(len(fields))]
	// No table has this value, and it has the form of a hash.
	condition.Values = []string{
		fmt.Sprintf("0x%016x%016x%016x%016x", rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()),
	}
	keyField := format.Table{Name: declared.GetTable()}.GetKeyField(test.KeyField)
	query := indexscan.NewQuery(declared.GetTable(), keyField, scan.Filter{Conditions: []scan.Condition{condition}})
	body, err := proto.Marshal(query.ToProto())
	if err != nil {
		return nil, nil
	}
	target := &pb.ScanTarget{Version: chunk.Version, From: chunk.Start, To: chunk.End, MaxSize: maxCombinedAnswerSize}
	path := workerapi.Request{Kind: workerapi.Scan, Targets: []*pb.ScanTarget{target}}.GetPath()
	return &attempt{
			worker:  test.Worker,
			request: httpcodec.Request{Method: http.MethodPost, URI: path, Body: body},
		}, func(body io.Reader) error {
			encoded, err := io.ReadAll(io.LimitReader(body, workerapi.ScanAnswerHeaderSize+target.MaxSize))
			answer := &pb.ScanAnswer{}
			if err == nil {
				err = proto.Unmarshal(encoded[min(workerapi.ScanAnswerHeaderSize, len(encoded)):], answer)
			}
			if err != nil {
				return err
			}
			if answer.Outcome == pb.ScanOutcome_SCAN_OUTCOME_OVERLOADED {
				return ErrOverloaded
			}
			checked, err := query.CheckAnswer(chunk.Root, chunk.Size, target, answer)
			if checked.Plan != nil || errors.Is(err, scan.ErrNeedsPages) {
				return nil
			}
			return ErrUnavailable
		}
}
