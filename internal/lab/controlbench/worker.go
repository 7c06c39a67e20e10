package controlbench

import (
	"encoding/hex"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// worker is a workercore.Core with no disk and no origin: every fetch,
// verification and deletion succeeds at once, so only the budget paces downloads.
type worker struct {
	node[*pb.WorkerMessage, *pb.WorkerUpdate]
	credentials *pki.Credentials
	logic       *workercore.Core
	// completions answer the actions of the current event.
	completions []func(now time.Duration)
}

func newWorker(credentials *pki.Credentials, spec *pb.WorkerSpec, command workerCommand) (*worker, error) {
	client, err := newStreamClient(credentials)
	if err != nil {
		return nil, err
	}
	w := &worker{credentials: credentials}
	copies := make([]workercore.Copy, len(command.Copies))
	for index, held := range command.Copies {
		hash := hashObject(held.Object)
		copies[index] = workercore.Copy{Version: held.Version, Size: held.Size, SHA256: hex.EncodeToString(hash[:])}
	}
	w.logic = workercore.New(workercore.Config{Seed: command.Seed, Spec: spec, Copies: copies}, w, 0)
	w.createdAt, w.core, w.finishEvent = time.Now(), w.logic, w.runCompletions
	w.stream = controlstream.NewWorkerStream(client, w)
	return w, nil
}

func (w *worker) runCompletions(now time.Duration) {
	for index := 0; index < len(w.completions); index++ {
		w.completions[index](now)
	}
	w.completions = nil
	w.logic.SetStoredPosition(w.logic.GetPosition())
}

// isDrained reports whether a leaving worker can be switched off.
func (w *worker) isDrained() (isDrained bool) {
	w.runEvent(func(time.Duration) {
		status := w.logic.GetStatus()
		isDrained = status.Worker.GetDraining() && status.EntryCount == 0
	})
	return isDrained
}

func (w *worker) SendHello(hello *pb.Hello) {
	w.stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Hello{Hello: hello}})
}

func (w *worker) SendReport(report *pb.WorkerReport) {
	w.stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Report{Report: report}})
}

func (w *worker) SaveCluster(string, uint64) {}

func (w *worker) Fetch(request workercore.FetchRequest) {
	w.completions = append(w.completions, func(now time.Duration) {
		w.logic.RangeFinished(request.Version, request.Offset, workercore.FetchResult{Received: request.Length}, now)
	})
}

func (w *worker) CancelFetch(uint64) {}

func (w *worker) Verify(request workercore.VerifyRequest) {
	w.SupplyPatch(request.Version, request.MissingBytes)
}

func (w *worker) SupplyPatch(version uint64, missingBytes int64) {
	if missingBytes == 0 {
		w.finishVerify(version, workercore.FaultNone)
	}
}

func (w *worker) CancelBuild(version uint64) { w.finishVerify(version, workercore.FaultDisk) }

func (w *worker) finishVerify(version uint64, fault workercore.Fault) {
	w.completions = append(w.completions, func(now time.Duration) { w.logic.VerifyFinished(version, fault, "", now) })
}

func (w *worker) Delete(version uint64, _ workercore.DeleteCause) {
	w.completions = append(w.completions, func(now time.Duration) { w.logic.DeleteFinished(version, now) })
}
