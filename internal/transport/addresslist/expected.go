package addresslist

import (
	"net/http"
	"slices"
)

// expectedHeader carries the caller's current addresses in its requests, in the format of Header.
const expectedHeader = "Chunksched-Expected-Schedulers"

// ExpectsInitialCluster reports whether the caller has dialed an announced address, expects no other
// announced one, and expects another of the initial addresses, which are those of the credentials.
func ExpectsInitialCluster(request *http.Request, announced, initial []string) bool {
	others := slices.DeleteFunc(parseAddresses(request.Header.Get(expectedHeader)), func(address string) bool { return address == request.Host })
	return slices.Contains(announced, request.Host) && !haveCommonAddress(others, announced) && haveCommonAddress(others, initial)
}

func haveCommonAddress(a, b []string) bool {
	return slices.ContainsFunc(a, func(address string) bool { return slices.Contains(b, address) })
}
