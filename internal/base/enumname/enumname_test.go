package enumname_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/base/enumname"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestFormatOmitsTypePrefix(t *testing.T) {
	assert.Equal(t, "last_copy", enumname.Format(pb.Reason_REASON_LAST_COPY))
	assert.Equal(t, "unspecified", enumname.Format(pb.ReplicaState_REPLICA_STATE_UNSPECIFIED))
	assert.Equal(t, "99", enumname.Format(pb.Liveness(99)))
}
