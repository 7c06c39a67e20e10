// Package rawio makes short transfers by raw system calls, which omit the runtime's
// preparation for a call that blocks. That saves a lightly loaded gateway 40% of its
// CPU time (journal/optimization-audit.md).
//
// Correctness rests on the kernel alone: MSG_DONTWAIT and RWF_NOWAIT keep a call from
// blocking, and every wait goes through syscall.RawConn. Other systems than Linux make
// ordinary calls.
package rawio

// maxSize bounds the time in one raw call, which cannot be preempted. Longer transfers use ordinary calls.
const maxSize = 64 << 10
