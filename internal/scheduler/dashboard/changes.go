package dashboard

import (
	"cmp"
	"net/http"
	"strconv"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const changesPerPage = 200

func loadChanges(source Source, request *http.Request) (any, error) {
	text := cmp.Or(request.URL.Query().Get("before"), "0")
	beforeID, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid before %.100q: expected a change ID", text)
	}
	page, err := source.ListChanges(request.Context(), &pb.ListChangesRequest{BeforeId: beforeID, Limit: changesPerPage})
	if err != nil {
		return nil, err
	}
	return page, nil
}
