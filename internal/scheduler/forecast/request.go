package forecast

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// MaxAddedWorkers is the limit of Request.AddedWorkerCount.
	MaxAddedWorkers = 100_000
	// term is arbitrary, because the copy has no other writer to fence.
	term = 1
)

func applyCycle(current *placement.State, expiredNumber uint64, operations []*pb.Operation) *placement.Result {
	cycle := &pb.Cycle{Term: term, Base: current.Number(), ExpiredNumber: expiredNumber, Operations: operations}
	return current.Apply(term, &pb.Command{ArchivedSequence: current.Catalog().Sequence(), Command: &pb.Command_Cycle{Cycle: cycle}})
}

// applyOperations requires every operation to take effect.
func applyOperations(current *placement.State, operations []*pb.Operation) error {
	result := applyCycle(current, 0, operations)
	if len(result.Skipped) > 0 {
		return fmt.Errorf("the state refused the operation {%v}", result.Skipped[0])
	}
	return result.Err
}

func applySettings(current *placement.State, values map[string]string) error {
	return current.Apply(term, placement.NewEffectCommand(catalog.NewSettingsEffect(values))).Effects[0].Err
}

// applyRequest commits the hypothetical change, and returns the workers that it drains.
func applyRequest(current *placement.State, request Request, result *Result) ([]placement.Worker, error) {
	if err := applySettings(current, request.Settings); err != nil {
		return nil, err
	}
	result.Paused = current.Settings().ListPaused()
	// The medians are those of the fleet before the removal.
	spec, err := buildSpec(current, request)
	if err != nil {
		return nil, err
	}
	drained, err := removeWorkers(current, request, result)
	if err != nil {
		return nil, err
	}
	result.AddedWorkers = request.AddedWorkerCount
	return drained, addWorkers(current, request, spec)
}

func getMedian[Value cmp.Ordered](current *placement.State, getValue func(*pb.WorkerSpec) Value) (median Value) {
	var values []Value
	for worker := range current.Workers() {
		if worker.IsEligible() {
			values = append(values, getValue(worker.Spec()))
		}
	}
	if len(values) == 0 {
		return median
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func buildSpec(current *placement.State, request Request) (*pb.WorkerSpec, error) {
	spec := &pb.WorkerSpec{
		Address:        "added",
		Capacity:       cmp.Or(request.Capacity, getMedian(current, (*pb.WorkerSpec).GetCapacity)),
		DownloadBudget: cmp.Or(request.DownloadBudget, getMedian(current, (*pb.WorkerSpec).GetDownloadBudget)),
		Site:           request.Site,
		BlockSize:      getMedian(current, (*pb.WorkerSpec).GetBlockSize),
	}
	spec.UploadLimit = spec.DownloadBudget
	switch count := request.AddedWorkerCount; {
	case count < 0 || count > MaxAddedWorkers:
		return nil, fmt.Errorf("cannot add %d workers: expected 0 to %d", count, MaxAddedWorkers)
	case count == 0:
		return spec, nil
	case spec.Capacity == 0 || spec.DownloadBudget == 0:
		return nil, errors.New("no worker is connected, so the added workers need an explicit capacity and download budget")
	}
	return spec, placement.ValidateWorkerSpec(spec)
}

func removeWorkers(current *placement.State, request Request, result *Result) (drained []placement.Worker, err error) {
	var operations []*pb.Operation
	operators := map[string]bool{}
	for worker := range current.Workers() {
		operators[worker.Operator()] = true
		if worker.Liveness() == placement.Dead {
			continue
		}
		isRemoved := slices.Contains(request.RemovedOperators, worker.Operator())
		if isRemoved {
			result.RemovedWorkers++
		} else if !worker.IsEligible() {
			result.DisconnectedWorkers++
		}
		if !worker.IsEligible() || isRemoved && request.IsAbrupt {
			operations = append(operations, &pb.Operation{Kind: placement.OpSetLiveness, Worker: worker.ID(), Liveness: placement.Dead})
		} else if isRemoved {
			drained = append(drained, worker)
			if !worker.IsDraining() {
				operations = append(operations, &pb.Operation{Kind: placement.OpDrainWorker, Worker: worker.ID()})
			}
		}
	}
	for _, operator := range request.RemovedOperators {
		if !operators[operator] {
			return nil, fmt.Errorf("no worker has the operator %q", operator)
		}
	}
	return drained, applyOperations(current, operations)
}

func addWorkers(current *placement.State, request Request, spec *pb.WorkerSpec) error {
	registrations := make([]*pb.Operation, request.AddedWorkerCount)
	sites := listWorkerSites(current)
	for index := range registrations {
		spec = proto.CloneOf(spec)
		if request.Site == "" && len(sites) > 0 {
			// The midpoints of equal parts of the list give each site its share.
			spec.Site = sites[(2*index+1)*len(sites)/(2*len(registrations))]
		}
		// No real worker or operator has a space in its name.
		name := fmt.Sprintf("added worker %d", index)
		registration := &pb.Registration{Name: name, Operator: cmp.Or(request.Operator, name), Session: 1, Spec: spec}
		registrations[index] = &pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration}
	}
	if err := applyOperations(current, registrations); err != nil {
		return err
	}
	var connections []*pb.Operation
	for _, operation := range registrations {
		worker := current.WorkerByName(operation.Registration.Name)
		for _, kind := range []pb.OperationKind{placement.OpRecordProbe, placement.OpReconcileWorker} {
			connections = append(connections, &pb.Operation{Kind: kind, Worker: worker.ID(), Incarnation: worker.Incarnation(), Applied: current.Number()})
		}
	}
	return applyOperations(current, connections)
}
