// Package e2e tests the chunksched binary as a user runs it: through its command
// line, plain HTTP and signals, with every node in its own process.
package e2e
