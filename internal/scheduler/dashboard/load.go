package dashboard

import (
	"cmp"
	"net/http"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const maxLoadRows = 15

type loadPage struct {
	// The rates are the sums over all gateways.
	QueryRate, FailureRate, ByteRate float32
	Chunks                           []*pb.HotChunk
	// BusiestWorkers have the most reads, and FullestUplinks the highest share of their capacity in use.
	BusiestWorkers, FullestUplinks []*pb.WorkerInfo
	// Gateways has all that are in contact, the slowest first.
	Gateways []*pb.GatewayInfo
}

func loadQueryLoad(source Source, request *http.Request) (any, error) {
	nodes, err := source.ListNodes(request.Context(), &pb.ListNodesRequest{})
	if err != nil {
		return nil, err
	}
	status, err := source.GetStatus(request.Context(), &pb.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	content := &loadPage{Chunks: truncateRows(status.GetHotChunks(), maxLoadRows)}
	for _, info := range nodes.GetGateways() {
		if load := info.GetLoad(); load != nil {
			content.QueryRate += load.GetQueryRate()
			content.FailureRate += load.GetFailureRate()
			content.ByteRate += load.GetByteRate()
			content.Gateways = append(content.Gateways, info)
		}
	}
	slices.SortStableFunc(content.Gateways, func(a, b *pb.GatewayInfo) int {
		return cmp.Compare(b.GetLoad().GetP99Seconds(), a.GetLoad().GetP99Seconds())
	})
	content.BusiestWorkers = rankWorkers(nodes.GetWorkers(), func(load *pb.WorkerLoad) float64 {
		return float64(load.GetReadRate())
	})
	content.FullestUplinks = rankWorkers(nodes.GetWorkers(), getUplinkUse)
	return content, nil
}

// rankWorkers returns those with the highest positive values.
func rankWorkers(workers []*pb.WorkerInfo, getValue func(*pb.WorkerLoad) float64) (ranked []*pb.WorkerInfo) {
	for _, info := range workers {
		if getValue(info.GetLoad()) > 0 {
			ranked = append(ranked, info)
		}
	}
	slices.SortStableFunc(ranked, func(a, b *pb.WorkerInfo) int {
		return cmp.Compare(getValue(b.GetLoad()), getValue(a.GetLoad()))
	})
	return truncateRows(ranked, maxLoadRows)
}

// getUplinkUse returns 1 for a saturated uplink, and 0 if its capacity is unknown.
func getUplinkUse(load *pb.WorkerLoad) float64 {
	if load.GetUplinkSaturated() {
		return 1
	}
	return min(getRatio(float64(load.GetByteRate()), float64(load.GetUplinkCapacity())), 1)
}
