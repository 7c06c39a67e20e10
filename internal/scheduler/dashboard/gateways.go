package dashboard

import (
	"net/http"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// gateway is a pb.GatewayInfo with derived values.
type gateway struct {
	*pb.GatewayInfo
	// Condition is also a CSS class.
	Condition string
	// TunnelCount is the number of workers that keep a tunnel to it.
	TunnelCount int
}

func loadGateways(source Source, request *http.Request) (any, error) {
	nodes, err := source.ListNodes(request.Context(), &pb.ListNodesRequest{})
	if err != nil {
		return nil, err
	}
	status, err := source.GetStatus(request.Context(), &pb.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	tunnelCounts := map[string]int{}
	for _, info := range nodes.GetWorkers() {
		for _, relay := range listRelays(info) {
			tunnelCounts[relay.GetName()]++
		}
	}
	var exceptional, healthy []gateway
	for _, info := range nodes.GetGateways() {
		if current := (gateway{info, getGatewayCondition(info, status), tunnelCounts[info.GetName()]}); current.Condition == conditionHealthy {
			healthy = append(healthy, current)
		} else {
			exceptional = append(exceptional, current)
		}
	}
	return struct{ Gateways []gateway }{append(exceptional, healthy...)}, nil
}

func getGatewayCondition(info *pb.GatewayInfo, status *pb.GetStatusResponse) string {
	switch {
	case info.GetSilent():
		return "silent"
	case info.GetLagging():
		return conditionLagging
	case slices.Contains(status.GetDetouringGateways(), info.GetName()):
		return "detouring"
	}
	return conditionHealthy
}
