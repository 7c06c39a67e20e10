package router

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

// maxInventoryBytes allows a million versions on one worker.
const maxInventoryBytes = 8 << 20

// startInventoryRequests asks the workers that a recovery has missed for their copies.
func (s *subscription) startInventoryRequests() {
	router := (*Router)(s)
	for _, worker := range s.selector.TakeInventoryRequests(router.getTime()) {
		s.probes.Go(func() {
			versions, err := router.fetchInventory(s.runCtx, worker)
			s.selector.FinishInventoryRequest(worker, versions, err, router.getTime())
		})
	}
}

func (r *Router) fetchInventory(ctx context.Context, worker *Worker) ([]uint64, error) {
	request := &attempt{worker: worker, isDetour: true, request: httpcodec.Request{Method: http.MethodGet, URI: workerapi.InventoryPath}}
	ctx, cancel := context.WithTimeout(ctx, r.selector.Snapshot().Settings().AttemptTimeout())
	defer cancel()
	if !request.runExchange(ctx, r.pool) {
		return nil, ctx.Err()
	}
	defer request.releaseConnection()
	if request.cause != nil {
		return nil, errors.New(request.detail)
	}
	size := request.response.ContentLength
	if size > maxInventoryBytes {
		return nil, fmt.Errorf("the inventory has %d bytes, expected at most %d", size, maxInventoryBytes)
	}
	request.connection.AbortOnCancel(ctx)
	versions := make([]uint64, size/8)
	if err := binary.Read(request.connection, binary.BigEndian, versions); err != nil {
		return nil, err
	}
	return versions, nil
}
