package settings_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWithAppliesValues(t *testing.T) {
	changed, err := settings.Default().With(map[string]string{"heartbeat_interval": " 100ms ", "grace_window": "1m", "origin_budget": "36GB/h", "pause_deletions": "TRUE"})
	require.NoError(t, err)
	expected := settings.Default()
	expected.HeartbeatInterval, expected.GraceWindow, expected.OriginBudget, expected.PauseDeletions = 100*time.Millisecond, time.Minute, 1e7, true
	assert.Equal(t, expected, changed)
	assert.Equal(t, 31*time.Minute, changed.Retention())
	assert.Equal(t, 300*time.Millisecond, changed.SilenceTimeout())
}

func TestWithRefusesInvalidValues(t *testing.T) {
	for _, entry := range [][2]string{
		{"cycles", "1s"}, {"cycle", "1"}, {"cycle", "0s"}, {"cycle", "-1s"}, {"cycle", "9000h"}, {"origin_budget", "5GB"}, {"origin_budget", "2TB/s"},
		{"pause_deletions", "maybe"}, {"repair_delay", "5s"}, {"grace_window", "5s"}, {"heartbeat_interval", "1m"}, {"worker_query_capacity", "0"},
	} {
		_, err := settings.Default().With(map[string]string{entry[0]: entry[1]})
		assert.ErrorContains(t, err, entry[0], entry[1])
	}
}

func TestEveryFieldIsEncoded(t *testing.T) {
	for field := range reflect.TypeFor[settings.Settings]().Fields() {
		changed := settings.Default()
		switch value := reflect.ValueOf(&changed).Elem().FieldByIndex(field.Index); value.Kind() {
		case reflect.Bool:
			value.SetBool(!value.Bool())
		case reflect.Float64:
			value.SetFloat(value.Float() + 1)
		default:
			value.SetInt(value.Int() + 1)
		}
		decoded, err := settings.FromProto(changed.ToProto())
		require.NoError(t, err)
		assert.Equal(t, changed, decoded, field.Name)
	}
}

func TestFromProtoIgnoresKeysOfNewerRelease(t *testing.T) {
	message := &pb.Settings{Values: map[string]string{"future": "1"}}
	for _, message := range []*pb.Settings{nil, message} {
		decoded, err := settings.FromProto(message)
		require.NoError(t, err)
		assert.Equal(t, settings.Default(), decoded)
	}
	assert.Len(t, message.Values, 1, "messages are immutable")
}

// A setting that a scheduler accepts must decode to the same value on every node.
func FuzzRoundTrip(f *testing.F) {
	f.Add("cycle", "1h2m3.004s")
	f.Add("origin_budget", "50GB/h")
	f.Add("origin_budget", "7B/m")
	f.Add("origin_budget", "3PB/s")
	f.Add("worker_query_capacity", "1/h")
	f.Fuzz(func(t *testing.T, key, value string) {
		accepted, err := settings.Default().With(map[string]string{key: value})
		if err != nil {
			return
		}
		decoded, err := settings.FromProto(accepted.ToProto())
		require.NoError(t, err)
		require.Equal(t, accepted, decoded)
	})
}
