// Package nat tests relays and detours with real processes in network namespaces: behind
// masquerading routers, and across links that drop packets. It needs Linux, ip, nft, nsenter and unshare.
//
//	go test ./e2e/nat
//	go test ./e2e/nat -v -run TestRelayedReads -measure   # the figures of docs/performance-features.md
package nat
