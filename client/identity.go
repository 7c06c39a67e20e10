package client

import (
	"crypto/rand"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// identifyRequest gives a request a new call_id and the client's cluster_id, if it has those fields.
func (c *Client) identifyRequest(request proto.Message) {
	setFieldIfDefined(request, "call_id", protoreflect.ValueOfString(rand.Text()))
	if id := c.clusterID.Load(); id != nil {
		setFieldIfDefined(request, "cluster_id", protoreflect.ValueOfString(*id))
	}
}

func setFieldIfDefined(request proto.Message, name protoreflect.Name, value protoreflect.Value) {
	message := request.ProtoReflect()
	if field := message.Descriptor().Fields().ByName(name); field != nil {
		message.Set(field, value)
	}
}

// bindCluster keeps the cluster of the first change or snapshot that a response has. Schedulers refuse the
// later requests of another, so it fails only for a call that began before that response.
func (c *Client) bindCluster(response any) error {
	id := findChange(response).GetClusterId()
	if snapshot, isSnapshot := response.(*pb.GetSnapshotResponse); isSnapshot {
		id = snapshot.GetClusterId()
	}
	if id == "" || c.clusterID.CompareAndSwap(nil, &id) || *c.clusterID.Load() == id {
		return nil
	}
	return fmt.Errorf("cluster %q answered the call, expected cluster %q", id, *c.clusterID.Load())
}

// findChange returns any change of a response, or nil.
func findChange(response any) *pb.Change {
	switch response := response.(type) {
	case interface{ GetChange() *pb.Change }:
		return response.GetChange()
	case *pb.ListChangesResponse:
		if len(response.GetChanges()) > 0 {
			return response.GetChanges()[0]
		}
	case *pb.SubmitChangesResponse:
		for _, result := range response.GetResults() {
			if result.GetChange() != nil {
				return result.GetChange()
			}
		}
	}
	return nil
}
