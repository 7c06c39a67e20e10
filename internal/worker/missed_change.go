package worker

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxRelayedCalls leaves most of a scheduler's limit on this worker's concurrent calls to its downloads.
const maxRelayedCalls = 16

// relayChallenge serves workerapi.MissedChangePath.
func (w *worker) relayChallenge(writer http.ResponseWriter, request *http.Request) {
	snapshot, snapshotErr := strconv.ParseUint(request.URL.Query().Get(workerapi.SnapshotParameter), 10, 64)
	nonce, nonceErr := strconv.ParseUint(request.URL.Query().Get(workerapi.NonceParameter), 10, 64)
	if err := cmp.Or(snapshotErr, nonceErr); err != nil {
		http.Error(writer, fmt.Sprintf("invalid parameter snapshot or nonce: %.200v", err), http.StatusBadRequest)
		return
	}
	if caller := getCaller(request); caller.Role != pki.RoleGateway {
		http.Error(writer, fmt.Sprintf("%s is not a gateway", caller), http.StatusForbidden)
		return
	}
	if w.getContactAge() > w.settings.Load().SilenceTimeout() {
		return
	}
	defer w.relayedCallCount.Add(-1)
	if w.relayedCallCount.Add(1) > maxRelayedCalls {
		http.Error(writer, fmt.Sprintf("the worker already relays %d challenges", maxRelayedCalls), workerapi.StatusOverloaded)
		return
	}
	response, err := w.schedulers.ProveMissedChange(request.Context(), &pb.ProveMissedChangeRequest{Snapshot: snapshot, Nonce: nonce})
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if signature := response.GetSignature(); len(signature) > 0 {
		writer.Header().Set(workerapi.SignatureHeader, hex.EncodeToString(signature))
	}
}
