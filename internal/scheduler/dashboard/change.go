package dashboard

import (
	"net/http"
	"strconv"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type changePage struct {
	// Changes has one element, for the table that lists changes.
	Changes []*pb.Change
	Phases  []phaseBar
}

// phaseBar spans from the end of the phase before it to its own.
type phaseBar struct {
	Name                string
	Seconds, EndSeconds float64
	// X and Width are percentages of the timeline.
	X, Width float64
}

func loadChange(source Source, request *http.Request) (any, error) {
	text := request.URL.Query().Get("id")
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid id %.100q: expected a change ID", text)
	}
	response, err := source.GetChange(request.Context(), &pb.GetChangeRequest{Id: id})
	if err != nil {
		return nil, err
	}
	return changePage{[]*pb.Change{response.GetChange()}, buildPhaseBars(response.GetChange().GetTimeline())}, nil
}

// buildPhaseBars takes phases in the order of their ends.
func buildPhaseBars(timeline []*pb.ChangePhase) (bars []phaseBar) {
	var start float64
	for _, phase := range timeline {
		end, total := phase.GetSeconds(), timeline[len(timeline)-1].GetSeconds()
		bars = append(bars, phaseBar{
			Name: phase.GetName(), Seconds: end - start, EndSeconds: end,
			X: roundCoordinate(100 * getRatio(start, total)), Width: roundCoordinate(100 * getRatio(end-start, total)),
		})
		start = end
	}
	return bars
}
