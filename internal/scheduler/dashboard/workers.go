package dashboard

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxWorkerRows limits the table of the workers page.
const maxWorkerRows = 500

// The conditions of a worker, which are also CSS classes. The first that applies counts.
const (
	conditionDead        = "dead"
	conditionSuspect     = "suspect"
	conditionFaulty      = "faulty"
	conditionUnreachable = "unreachable"
	conditionStarting    = "starting"
	conditionLagging     = "lagging"
	conditionRevoked     = "revoked"
	conditionDrained     = "drained"
	conditionDraining    = "draining"
	conditionHealthy     = "healthy"
)

var conditions = []string{conditionHealthy, conditionDraining, conditionDrained, conditionLagging, conditionStarting, conditionUnreachable, conditionFaulty, conditionSuspect, conditionDead, conditionRevoked}

// worker is a pb.WorkerInfo with derived values.
type worker struct {
	*pb.WorkerInfo
	Condition string
	Fill      float64
	// BudgetUse is the last observed download rate over the budget. It is zero
	// unless the worker has a download.
	BudgetUse float64
}

func describeWorkers(infos []*pb.WorkerInfo) []worker {
	workers := make([]worker, len(infos))
	for index, info := range infos {
		workers[index] = worker{WorkerInfo: info, Condition: getCondition(info), Fill: getRatio(info.GetUsedBytes(), info.GetSpec().GetCapacity())}
		if workers[index].IsDownloading() {
			workers[index].BudgetUse = getRatio(info.GetDownloadRate(), info.GetSpec().GetDownloadBudget())
		}
	}
	return workers
}

func (w worker) isAlive() bool { return w.GetStatus().GetLiveness() == pb.Liveness_LIVENESS_ALIVE }

// IsDownloading reports whether the worker is alive and has a download.
func (w worker) IsDownloading() bool { return w.isAlive() && w.GetDownloadCount() > 0 }

// HasRate reports whether the worker is downloading at a measured rate, which is zero in a stall.
func (w worker) HasRate() bool { return w.IsDownloading() && w.DownloadRate != nil }

func getCondition(info *pb.WorkerInfo) string {
	switch status := info.GetStatus(); {
	case info.GetRevoked():
		return conditionRevoked
	case status.GetDraining() && info.GetReplicaCount() == 0:
		return conditionDrained
	case status.GetLiveness() == pb.Liveness_LIVENESS_DEAD:
		return conditionDead
	case status.GetLiveness() == pb.Liveness_LIVENESS_SUSPECT:
		return conditionSuspect
	case info.GetProblem() != "":
		return conditionFaulty
	case !status.GetReachable() && status.GetProbeError() != "":
		return conditionUnreachable
	case !status.GetReachable() || !status.GetReconciled():
		return conditionStarting
	case info.GetLagging():
		return conditionLagging
	case status.GetDraining():
		return conditionDraining
	}
	return conditionHealthy
}

var workerOrders = map[string]func(a, b worker) int{
	"name":      func(a, b worker) int { return cmp.Compare(a.GetName(), b.GetName()) },
	"operator":  func(a, b worker) int { return cmp.Compare(a.GetOperator(), b.GetOperator()) },
	"fill":      func(a, b worker) int { return cmp.Compare(b.Fill, a.Fill) },
	"downloads": func(a, b worker) int { return cmp.Compare(b.GetDownloadCount(), a.GetDownloadCount()) },
	"applied":   func(a, b worker) int { return cmp.Compare(a.GetApplied(), b.GetApplied()) },
}

// exactFilters has the query parameters that links use. Each matches a whole value, which may be empty.
var exactFilters = map[string]func(candidate worker, value string) bool{
	"name":     func(candidate worker, value string) bool { return candidate.GetName() == value },
	"operator": func(candidate worker, value string) bool { return candidate.GetOperator() == value },
	"site":     func(candidate worker, value string) bool { return candidate.GetSpec().GetSite() == value },
	"relay": func(candidate worker, value string) bool {
		return slices.ContainsFunc(listRelays(candidate.WorkerInfo), func(relay *pb.Relay) bool { return relay.GetName() == value })
	},
}

// listRelays returns the relays to which a worker keeps tunnels. A dead worker has none.
func listRelays(info *pb.WorkerInfo) []*pb.Relay {
	if info.GetStatus().GetLiveness() == pb.Liveness_LIVENESS_DEAD {
		return nil
	}
	return info.GetStatus().GetRoute().GetRelays()
}

type workersPage struct {
	// Filters has the request's value for each key of exactFilters that it names.
	Filters map[string]string
	// Search selects a part of a name, operator or site.
	Search, Condition, Order string
	Conditions, Orders       []string
	MatchCount               int
	Workers                  []worker
}

func loadWorkers(source Source, request *http.Request) (any, error) {
	query := request.URL.Query()
	content := &workersPage{
		Filters: map[string]string{}, Search: strings.TrimSpace(query.Get("search")), Condition: query.Get("condition"), Order: cmp.Or(query.Get("order"), "name"),
		Conditions: conditions, Orders: slices.Sorted(maps.Keys(workerOrders)),
	}
	for key := range exactFilters {
		if query.Has(key) {
			content.Filters[key] = query.Get(key)
		}
	}
	if workerOrders[content.Order] == nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid order %.100q: expected one of %s", content.Order, strings.Join(content.Orders, ", "))
	}
	if content.Condition != "" && !slices.Contains(conditions, content.Condition) {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid condition %.100q: expected one of %s", content.Condition, strings.Join(conditions, ", "))
	}
	nodes, err := source.ListNodes(request.Context(), &pb.ListNodesRequest{})
	if err != nil {
		return nil, err
	}
	matches := slices.DeleteFunc(describeWorkers(nodes.GetWorkers()), func(candidate worker) bool { return !content.isMatch(candidate) })
	slices.SortStableFunc(matches, workerOrders[content.Order])
	content.MatchCount, content.Workers = len(matches), truncateRows(matches, maxWorkerRows)
	return content, nil
}

func (p *workersPage) isMatch(candidate worker) bool {
	for key, value := range p.Filters {
		if !exactFilters[key](candidate, value) {
			return false
		}
	}
	return (p.Condition == "" || p.Condition == candidate.Condition) &&
		strings.Contains(strings.ToLower(candidate.GetName()+"\n"+candidate.GetOperator()+"\n"+candidate.GetSpec().GetSite()), strings.ToLower(p.Search))
}

func truncateRows[Row any](rows []Row, limit int) []Row { return rows[:min(len(rows), limit)] }
