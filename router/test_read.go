package router

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxTestReadBytes ends the test read of a key whose rows are long. It has room for several verified blocks.
const maxTestReadBytes = 64 << 10

// StartTestRead implements gatewaycore.Output.
func (s *subscription) StartTestRead(test gatewaycore.TestRead) {
	s.probes.Go(func() {
		result := (*Router)(s).runTestRead(s.runCtx, test)
		s.metrics.testReads[result].Inc()
		s.handleEvent(func(now time.Duration) { s.core.TestReadFinished(test.Worker.ID, result, now) })
	})
}

func (r *Router) runTestRead(ctx context.Context, test gatewaycore.TestRead) gatewaycore.TestResult {
	ctx, cancel := context.WithTimeout(ctx, test.Timeout)
	defer cancel()
	isInsideShare := !r.pool.IsInUse(getTarget(test.Worker, true)) && !r.pool.IsInUse(getTarget(test.Worker, false))
	a, checkBody := r.drawTestAttempt(test)
	if hasFinished := a.runExchange(ctx, r.pool); !hasFinished {
		return gatewaycore.TestFailed
	}
	defer a.releaseConnection()
	switch {
	case a.outcome == gatewaycore.Unreachable, a.outcome == gatewaycore.Overloaded && !isInsideShare:
		return gatewaycore.TestNotMade
	case a.outcome != gatewaycore.Succeeded:
		return gatewaycore.TestFailed
	}
	a.connection.AbortOnCancel(ctx)
	switch err := checkBody(a.connection); {
	case errors.Is(err, ErrOverloaded) && !isInsideShare:
		return gatewaycore.TestNotMade
	case err != nil:
		return gatewaycore.TestFailed
	}
	return gatewaycore.TestPassed
}

// drawTestAttempt makes every second test of an indexed dataset a scan.
func (r *Router) drawTestAttempt(test gatewaycore.TestRead) (a *attempt, checkBody func(io.Reader) error) {
	if rand.IntN(2) == 0 {
		if a, checkBody = r.drawTestScan(test); a != nil {
			return a, checkBody
		}
	}
	request, newVerifier := drawTestRequest(test)
	return &attempt{worker: test.Worker, proof: request, isShort: true}, func(body io.Reader) error {
		_, err := io.Copy(io.Discard, newVerifier(http.MaxBytesReader(nil, io.NopCloser(body), maxTestReadBytes)))
		if _, isCut := errors.AsType[*http.MaxBytesError](err); isCut {
			return nil
		}
		return err
	}
}

// drawTestRequest selects a random byte or, in every second read of JSON Lines, a random key. Clients' queries send the same requests.
func drawTestRequest(
	test gatewaycore.TestRead,
) (request workerapi.Request, newVerifier func(body io.Reader) io.Reader) {
	chunk := test.Chunk
	if chunk.Format == pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES && rand.IntN(2) == 0 {
		key := chunk.Start + int64(rand.Uint64N(uint64(chunk.End-chunk.Start)))
		return workerapi.Request{
				Kind:    workerapi.RowsProof,
				Version: chunk.Version,
				From:    key,
				To:      key + 1,
			}, func(body io.Reader) io.Reader {
				return rows.NewVerifier(
					body,
					rows.Query{Root: chunk.Root, Size: chunk.Size, KeyField: test.KeyField, From: key, To: key + 1},
				)
			}
	}
	offset := rand.Int64N(chunk.Size)
	return workerapi.Request{
			Kind:    workerapi.BytesProof,
			Version: chunk.Version,
			From:    offset,
			To:      offset + 1,
		}, func(body io.Reader) io.Reader {
			return proof.NewVerifier(body, chunk.Root, chunk.Size, offset, offset+1)
		}
}
