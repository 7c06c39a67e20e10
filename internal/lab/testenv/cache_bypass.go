package testenv

import (
	"math/rand/v2"
	"net/http"
)

// DrawCacheBypass makes seven in eight requests reach a worker. The others let a checker see the answers of a cache.
func DrawCacheBypass(request *http.Request) {
	if rand.IntN(8) > 0 {
		request.Header.Set("Cache-Control", "no-cache")
	}
}
