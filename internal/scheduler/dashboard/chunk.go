package dashboard

import (
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type chunkPage struct {
	Dataset, Key string
	Datasets     []*pb.DatasetInfo
	// Explanation is nil until a key is entered.
	Explanation *pb.ExplainChunkResponse
}

func loadChunk(source Source, request *http.Request) (any, error) {
	datasets, err := source.ListDatasets(request.Context(), &pb.ListDatasetsRequest{})
	if err != nil {
		return nil, err
	}
	query := request.URL.Query()
	content := &chunkPage{Dataset: query.Get("dataset"), Key: strings.TrimSpace(query.Get("key")), Datasets: datasets.GetDatasets()}
	if content.Key == "" {
		return content, nil
	}
	key, err := strconv.ParseInt(content.Key, 10, 64)
	if err != nil {
		return content, connect.Errorf(connect.CodeInvalidArgument, "invalid key %.100q: expected a 64-bit integer", content.Key)
	}
	content.Explanation, err = source.ExplainChunk(request.Context(), &pb.ExplainChunkRequest{Dataset: content.Dataset, Key: key})
	return content, err
}
