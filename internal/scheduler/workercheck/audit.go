package workercheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// auditReadBytes is the size of a sampled byte range, and the expected size of a sampled key range.
	auditReadBytes = 16 << 10
	// maxAuditReadBytes ends the read of a key range that holds much more than expected.
	maxAuditReadBytes = 1 << 20
	// auditTimeoutFactor times GetTimeout limits a whole audit.
	auditTimeoutFactor = 10
	// responseTimeoutFactor times GetTimeout limits the wait for a read's header. It exceeds
	// the sum of the timeouts of the dial and the handshake.
	responseTimeoutFactor = 3
)

var errUnansweredRead = errors.New("the worker did not answer the read")

// AuditWorker implements schedulercore.Output.
func (i *Inspector) AuditWorker(audit quarantine.Audit) {
	i.process.Go(func() {
		result := i.auditWorker(audit)
		mayBePathFault := peers.IsDialFailure(result.Err) || errors.Is(result.Err, errUnansweredRead)
		if mayBePathFault && i.passesOnPeer(describeAudit(audit), auditTimeoutFactor*i.process.GetTimeout()) {
			result = quarantine.AuditResult{Outcome: quarantine.AuditPassed}
		}
		if i.process.Context.Err() == nil {
			i.audits.WithLabelValues(string(result.Outcome)).Inc()
			i.driver.RunEvent(func(view driver.View) { view.Core.AuditFinished(audit, result, view.Now) })
		}
	})
}

func describeAudit(audit quarantine.Audit) *pb.InspectWorkerRequest {
	request := &pb.InspectWorkerRequest{Name: audit.Name, Address: audit.Address, Relays: audit.Relays}
	for _, chunk := range audit.Copies {
		request.Copies = append(request.Copies, &pb.FoundVersion{Version: chunk.Version, Order: &pb.DownloadOrder{Chunk: chunk.Spec, KeyField: chunk.KeyField}})
	}
	return request
}

func (i *Inspector) auditWorker(audit quarantine.Audit) quarantine.AuditResult {
	ctx, cancel := context.WithTimeout(i.process.Context, auditTimeoutFactor*i.process.GetTimeout())
	defer cancel()
	client := i.newWorkerClient(workerdial.Target{Name: audit.Name, Address: audit.Address, Relays: audit.Relays})
	defer client.transport.CloseIdleConnections()
	return client.auditCopies(ctx, audit)
}

func (c workerClient) auditCopies(ctx context.Context, audit quarantine.Audit) quarantine.AuditResult {
	for _, chunk := range audit.Copies {
		switch err := c.auditCopy(ctx, chunk); {
		case errors.Is(err, proof.ErrInvalid):
			return quarantine.AuditResult{Outcome: quarantine.AuditFailed, Version: chunk.Version, Err: err}
		case err != nil:
			return quarantine.AuditResult{Outcome: quarantine.AuditInconclusive, Version: chunk.Version, Err: err}
		}
	}
	return quarantine.AuditResult{Outcome: quarantine.AuditPassed}
}

// auditCopy reads a random byte range and, from JSON Lines, a random key range.
func (c workerClient) auditCopy(ctx context.Context, chunk objectcore.StoredChunk) error {
	spec, size := chunk.Spec, chunk.Spec.GetSize()
	root, err := proof.ParseRoot(spec.GetRoot())
	if err != nil {
		return err
	}
	partCount := uint64(size/auditReadBytes + 1)
	start, end := samplePart(0, size, partCount)
	err = c.verifyRead(ctx, workerapi.GetProofPath(chunk.Version, start, end), func(body io.Reader) io.Reader {
		return proof.NewVerifier(body, root, size, start, end)
	})
	if err != nil || spec.GetFormat() != format.JSONLines {
		return err
	}
	from, to := samplePart(spec.GetStart(), spec.GetEnd(), partCount)
	return c.verifyRead(ctx, workerapi.GetRowsProofPath(chunk.Version, from, to), func(body io.Reader) io.Reader {
		return rows.NewVerifier(body, rows.Query{Root: root, Size: size, KeyField: chunk.KeyField, From: from, To: to})
	})
}

// samplePart returns a random range within [start, end) that has 1/partCount of its length, and is not empty.
func samplePart(start, end int64, partCount uint64) (partStart, partEnd int64) {
	length := uint64(end - start)
	partLength := max(length/partCount, 1)
	partStart = start + int64(rand.Uint64N(length-partLength+1))
	return partStart, partStart + int64(partLength)
}

func (c workerClient) verifyRead(ctx context.Context, path string, newVerifier func(body io.Reader) io.Reader) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(c.responseTimeout, func() { cancel(fmt.Errorf("%w within %s", errUnansweredRead, c.responseTimeout)) })
	response, err := c.sendRequest(ctx, path)
	timer.Stop()
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the worker refused the read with status %d", response.StatusCode)
	}
	_, err = io.Copy(io.Discard, io.LimitReader(newVerifier(response.Body), maxAuditReadBytes))
	return err
}
