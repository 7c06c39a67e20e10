// Package history checks the promises on order, durability and freshness (docs/protocol.md)
// from outside. Publishers read, modify and write overlapping ranges, administrators change
// settings and revoke names, and readers query, while nodes fail and schedulers lose their
// disks. Each worker has a query engine, which sometimes lies. The test records what each client sends and receives, and then checks that record.
//
// A second workload rewrites chunks that are placed in parts, while their holders fail or forge
// answers. It also records the workers' files and traffic, to check floors, capacities and budgets,
// and reads Parquet files, tables and filters. In every other cluster, half or all of the workers need relays.
//
// A third one runs the operator's procedures: it rolls back the archive, rewinds the schedulers, runs a copy, restores a backup
// and fills new clusters. After a loss that the operator accepts, the record continues from the saved state.
//
// It uses only the binary, HTTP, files and the framing of tunnels, and shares no logic with the product. It needs Linux.
//
//	go test ./e2e/history                                                          # each fault once
//	go test ./e2e/history -v -timeout 1h -seed 100 -seeds 8 -rounds 2 -wrong-clocks # a review
//	go test ./e2e/history -timeout 1h -upgrade -holders 2                          # further faults
package history
