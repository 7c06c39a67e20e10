package origin

import (
	"context"
	"net/http"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// controlTimeout limits a scheduler's request for an object's metadata.
const controlTimeout = 30 * time.Second

// httpBackend is a file origin or a read-only HTTP server. The response to a HEAD
// request tells them apart.
type httpBackend struct{ client *Client }

func (httpBackend) resolve(_ context.Context, object location) (string, error) {
	return object.String(), nil
}

func (b httpBackend) createUpload(ctx context.Context, object location, size int64) (*pb.CreateUploadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	response, err := b.client.send(ctx, http.MethodHead, object.String(), "")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch {
	case response.Header.Get(fileOriginHeader) == "" && !isTransientStatus(response.StatusCode):
		return nil, errReadOnly
	case response.StatusCode == http.StatusOK:
		return &pb.CreateUploadResponse{}, checkExistingSize(response.ContentLength, size)
	case response.StatusCode == http.StatusNotFound:
		return &pb.CreateUploadResponse{Parts: []*pb.UploadPart{{PutUrl: object.String(), Size: size}}}, nil
	}
	return nil, classifyResponse(response)
}
