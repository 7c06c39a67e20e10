package streams

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRemovalKeepsTheOtherStreams(t *testing.T) {
	var set Set[string]
	set.Add(1, "a", "first")
	set.Add(2, "b", "second")
	set.Add(3, "a", "third")
	set.Remove(1)
	set.Remove(1)
	assert.Equal(t, []string{"third", "second"}, set.All())
	assert.Equal(t, []string{"", "second", "third"}, []string{set.Find(1), set.Find(2), set.Find(3)})
	assert.Equal(t, []string{"third"}, set.ListByName("a"))
	set.Remove(2)
	set.Remove(3)
	assert.Empty(t, set.All())
	assert.Empty(t, set.byName)
}
