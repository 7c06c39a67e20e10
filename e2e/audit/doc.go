// Package audit checks the promises of docs/protocol.md from outside. Its test
// records what clients send and receive, and what the workers' directories hold,
// while the nodes of a dev cluster fail under load, and then checks that record.
//
// A second cluster is migrated while nodes fail, and then loses a worker and a gateway
// by `worker leave` and by revocation.
//
// A third gets open-loop load through outages and overload (docs/testing.md).
//
// It uses only the binary, HTTP and files, and shares no code with the product or
// with internal/lab/checker, so that one mistake cannot hide in both.
//
//	go test ./e2e/audit                                              # one seed
//	go test ./e2e/audit -v -timeout 1h -seed 100 -seeds 8 -rounds 3  # a review
package audit
