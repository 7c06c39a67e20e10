package origin

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// controlTimeout limits a scheduler's request for an object's metadata.
const controlTimeout = 30 * time.Second

// httpBackend is a file origin or a read-only HTTP server. The response to a HEAD
// request tells them apart.
type httpBackend struct {
	client *Client
	// verifiesDigests caches the success of refusesWrongDigest.
	verifiesDigests *atomic.Bool
}

func (httpBackend) resolve(_ context.Context, object location) (string, error) {
	return object.String(), nil
}

func (b httpBackend) inspectTarget(ctx context.Context, object location) (uploadTarget, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	response, err := b.client.send(ctx, http.MethodHead, object.String(), "")
	if err != nil {
		return uploadTarget{}, err
	}
	defer response.Body.Close()
	interfaceVersion, status := response.Header.Get(fileOriginHeader), response.StatusCode
	switch {
	case interfaceVersion == "" && !isTransientStatus(status):
		return uploadTarget{}, errReadOnly
	case status != http.StatusOK && status != http.StatusNotFound:
		return uploadTarget{}, classifyResponse(response)
	}
	return uploadTarget{exists: status == http.StatusOK, size: response.ContentLength, acceptsTokens: interfaceVersion != "1"}, nil
}

func (httpBackend) createUpload(_ context.Context, object location, request *pb.CreateUploadRequest) (*pb.CreateUploadResponse, error) {
	return &pb.CreateUploadResponse{Parts: []*pb.UploadPart{{PutUrl: object.String(), Size: request.Size}}}, nil
}

func (b httpBackend) deleteObject(ctx context.Context, object location) error {
	response, err := b.client.send(ctx, http.MethodDelete, object.String(), "")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return classifyResponse(response)
	}
	return nil
}
