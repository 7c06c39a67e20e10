package schedulercore

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func TestOnlyCopiesHaveTheCopyFlag(t *testing.T) {
	require.False(t, HasCopyFlag(""))
	for range 100 {
		require.False(t, HasCopyFlag(NewClusterID()))
		require.False(t, HasCopyFlag(uuid.NewString()), "an ID of v0.4.0")
		require.True(t, HasCopyFlag(NewDeclaredCopyClusterID()))
		require.True(t, HasCopyFlag(NewCopyClusterID("source", 7)))
	}
}
