// Package audit checks the promises of docs/protocol.md from outside. Its test
// records what clients send and receive, and what the workers' directories hold,
// while the nodes of a dev cluster fail under load, and then checks that record.
//
// A second cluster is migrated while nodes fail, and then loses a worker and a gateway
// by `worker leave` and by revocation.
//
// A third gets open-loop load. -rate enables all its scenarios, and the rules that depend on
// speed: each request is answered within max_query_duration plus a second, each failure has
// a cause, and goodput stays above half of its peak. .ci/open-loop runs them at low rates.
//
//   - silences, pauses: all workers lose their packets (needs ip and -exec 'unshare -rn'), or are paused.
//   - restarts, partitions: workers and the leader crash; half of the workers are silent.
//   - stalls: clients stop reading, and gateways are paused.
//   - overload, surge, flood, downloads (need -gateway-cpus): a rate above capacity; eight times
//     the rate; 15 times, from a second address; answers of 150 MB.
//
// It uses only the binary, HTTP and files, and shares no logic with the product or
// with internal/lab/checker, so that one mistake cannot hide in both.
//
//	go test ./e2e/audit                                              # one seed
//	go test ./e2e/audit -v -timeout 1h -seed 100 -seeds 8 -rounds 3  # a review
package audit
