package objectcache

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestObjectIsReturnedOnlyOnceEveryPieceHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(nil, nil)
		addPiece := func(size, offset int64, data string) error {
			_, err := cache.CacheObjectPiece(t.Context(), &pb.ObjectPiece{Url: "a", ObjectSize: size, Offset: offset, Data: []byte(data)})
			return err
		}
		require.Error(t, addPiece(4, 4, "x"))
		require.Error(t, addPiece(4, -1, "x"))
		require.Error(t, addPiece(nodeprotocol.MaxInlineObjectBytes+1, 0, "x"))
		assert.False(t, cache.HasObject("a"))
		for range 2 {
			require.NoError(t, addPiece(4, 2, "cd"))
		}
		assert.Nil(t, cache.WaitForObject(t.Context(), "a"))
		require.NoError(t, addPiece(4, 0, "ab"))
		assert.Equal(t, "abcd", string(cache.WaitForObject(t.Context(), "a")))
	})
}

func TestCacheEvictsItsOldestObjects(t *testing.T) {
	cache := New(nil, nil)
	for index := range maxCachedBytes/nodeprotocol.MaxInlineObjectBytes + 1 {
		cache.addPiece(&pb.ObjectPiece{Url: fmt.Sprint(index), ObjectSize: nodeprotocol.MaxInlineObjectBytes})
	}
	assert.False(t, cache.HasObject("0"))
	assert.True(t, cache.HasObject("1"))
}
