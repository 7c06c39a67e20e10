package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestExcessiveRetentionIsRefused(t *testing.T) {
	f, ctx := newCallFixture(t), t.Context()
	for _, key := range []string{"grace_window", "max_query_duration"} {
		values, message := map[string]string{key: "6000h"}, key+" 6000h0m0s must be at most 24h"
		_, err := f.openClient().UpdateSettings(ctx, values)
		assert.ErrorContains(t, err, message)
		current, err := f.follower.admin.GetSettings(ctx, &pb.GetSettingsRequest{})
		require.NoError(t, err)
		assert.NotEqual(t, "6000h0m0s", current.GetSettings().GetValues()[key])
		_, err = f.openClient().UpdateSettings(ctx, map[string]string{key: "24h"})
		assert.NoError(t, err)
	}
}
