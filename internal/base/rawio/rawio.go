// Package rawio makes short transfers by raw system calls, which omit the runtime's
// preparation for a call that blocks. That saves a lightly loaded gateway 40% of its
// CPU time (journal/optimization-audit.md).
//
// Correctness rests on the kernel alone: MSG_DONTWAIT keeps a call from
// blocking, and every wait goes through syscall.RawConn. Other systems than Linux make
// ordinary calls. So do reads of files, because a file system can block in spite of RWF_NOWAIT.
package rawio

// maxSize covers a whole buffer of package socket, and bounds a raw call, which cannot be
// preempted, to about 50 µs. Longer transfers use ordinary calls.
const maxSize = 160 << 10
