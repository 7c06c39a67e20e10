package gateway

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFollowerIsAnsweredBeforeTheDefaultTimeoutOfAProxy(t *testing.T) {
	const haproxyTimeout = 50 * time.Second
	for _, text := range []string{"50s", "1m", "5m"} {
		wait, err := (&exchange{parameters: url.Values{waitParameter: {text}}}).parseWait()
		require.NoError(t, err)
		assert.Less(t, wait, haproxyTimeout)
		assert.Greater(t, wait, 30*time.Second)
	}
}
