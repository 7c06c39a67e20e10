package worker

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// serveControl retries in the background, because a full disk must not keep the worker from serving its copies.
func (w *worker) serveControl() error {
	var listener net.Listener
	var secret string
	listen := func() (err error) {
		listener, secret, err = listenControl(w.config.DataDirectory)
		return err
	}
	if !w.retryFileOperation("serve the commands worker status, leave and set", listen) {
		return nil
	}
	return httpserver.Serve(w.ctx, listener, httpserver.Config{Handler: requireSecret(secret, w.newControlHandler()), Logger: w.logger})
}

func (w *worker) newControlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(http.MethodGet+" "+statusPath, w.serveStatus)
	mux.Handle(http.MethodPut+" "+leavingPath, newChangeHandler(w, w.setLeaving))
	mux.Handle(http.MethodPatch+" "+limitsPath, newChangeHandler(w, w.setLimits))
	return mux
}

func (w *worker) serveStatus(writer http.ResponseWriter, request *http.Request) {
	isDetailed := request.URL.Query().Get(replicasParameter) == "true"
	status := w.getStatus(isDetailed)
	if status.InContact && isDetailed {
		status.Usage = w.fetchUsage(request.Context())
		w.addKeyRanges(request.Context(), status.Replicas)
	}
	writer.Header().Set("Content-Type", "application/json")
	// The only possible failure is that the client has gone.
	_ = json.NewEncoder(writer).Encode(status)
}

func newChangeHandler[T any](w *worker, apply func(value T) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var value T
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, 4096))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&value)
		if err == nil {
			w.controlMutex.Lock()
			err = apply(value)
			w.controlMutex.Unlock()
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		if request.URL.Path == limitsPath {
			w.waitForBytesInFlight(request.Context())
		}
		w.serveStatus(writer, request)
	}
}

// waitForBytesInFlight returns once a lowered budget holds on the network.
func (w *worker) waitForBytesInFlight(ctx context.Context) {
	const pollsPerCycle = 10
	for {
		var hasExcess bool
		w.runEvent(func(now time.Duration) { hasExcess = w.core.HasExcessInFlight(now) })
		if !hasExcess || !ctxtime.Sleep(ctx, w.settings.Load().Cycle/pollsPerCycle) {
			return
		}
	}
}

func (w *worker) setLeaving(leaving bool) error {
	if err := w.state.updateState(func(state *storedState) { state.Leaving = leaving }); err != nil {
		return err
	}
	w.logger.Info("the operator has changed the request to leave", "leaving", leaving)
	w.runEvent(func(now time.Duration) { w.core.SetLeaving(leaving, now) })
	return nil
}

func (w *worker) setLimits(changes LimitChanges) error {
	previous := w.state.getState().Limits
	limits := previous.applyChanges(changes)
	if err := limits.validate(); err != nil || limits == previous {
		return err
	}
	if err := w.state.updateState(func(state *storedState) { state.Limits = limits }); err != nil {
		return err
	}
	if limits.UploadLimit != previous.UploadLimit {
		w.queryServer.SetUploadLimit(limits.UploadLimit)
	}
	w.logger.Info("the operator has changed the limits", "limits", limits)
	w.runEvent(func(now time.Duration) {
		spec := w.buildSpec(limits)
		spec.Address = w.core.GetStatus().Spec.Address
		spec.Capacity = selectCapacity(0, limits.Capacity, w.storedBytes, w.space)
		w.core.SetSpec(spec, now)
		w.logCapacity()
	})
	return nil
}
