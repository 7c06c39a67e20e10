package apiserver

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newRequestFields says, for each field that v0.4.0 lacks, why sending it to that release is safe. A field that it
// would ignore, and then do what the caller has not asked for, needs a new procedure instead, which it refuses.
var newRequestFields = map[string]string{
	"DeleteDatasetRequest.conditional_name=7":     "refused, because name is then empty",
	"DeleteDatasetRequest.based_on=6":             "sent only with conditional_name",
	"DeleteDatasetRequest.cancel_pending=8":       "sent only with conditional_name",
	"SubmitChangeRequest.validated_roots=21":      "ignored: v0.4.0 trusts every root",
	"SubmitChangesRequest.validated_roots=21":     "ignored: v0.4.0 trusts every root",
	"SubmitChangeRequest.content=22":              "refused, because the addition then has no URL; the client then uploads",
	"SubmitChangeRequest.requires_new_version=23": "sent only with content",
	"CreateUploadRequest.upload_id=21":            "ignored: the client uses no answer that has another ID",
	"CompleteUploadRequest.abort=6":               "refused, because the request then has no etags",
	"GetSettingsRequest.requires_proof=1":         "ignored: the call changes nothing, and answers as to a client of v0.4.0",
}

// collectFields adds the fields and enum values of message and of all nested messages. It omits
// changes and datasets, in which v0.4.0 refuses every unknown field, at any depth.
func collectFields(message protoreflect.MessageDescriptor, names map[string]bool) {
	if message.Name() == "ChangeRequest" || message.Name() == "Dataset" {
		return
	}
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		name := fmt.Sprintf("%s.%s=%d", message.Name(), field.Name(), field.Number())
		if names[name] {
			continue
		}
		if names[name] = true; field.Message() != nil {
			collectFields(field.Message(), names)
		}
		if enum := field.Enum(); enum != nil {
			for index := range enum.Values().Len() {
				names[fmt.Sprintf("%s.%s=%d", enum.Name(), enum.Values().Get(index).Name(), enum.Values().Get(index).Number())] = true
			}
		}
	}
}

func TestEveryRequestFieldThatTheReleaseLacksIsSafeToSendToIt(t *testing.T) {
	// The file has the procedures of v0.4.0, and the fields and enum values of their requests.
	content, err := os.ReadFile("testdata/14252be6-requests.txt")
	require.NoError(t, err)
	released, current := strings.Fields(string(content)), map[string]bool{}
	methods := pb.File_chunksched_v1_api_proto.Services().ByName("SchedulerService").Methods()
	for index := range methods.Len() {
		if method := methods.Get(index); slices.Contains(released, string(method.Name())) {
			collectFields(method.Input(), current)
		}
	}
	for _, name := range released {
		delete(current, name)
	}
	assert.Equal(t, slices.Sorted(maps.Keys(newRequestFields)), slices.Sorted(maps.Keys(current)))
}
