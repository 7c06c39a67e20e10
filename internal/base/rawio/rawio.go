// Package rawio makes short system calls that cannot block without telling the
// Go scheduler.
//
// An ordinary call wakes the runtime's monitor thread if the process was idle,
// and that thread then polls every 20 µs. A process that is idle between two
// requests pays several context switches for each (journal/data-path.md).
//
// Other systems make ordinary calls. So do builds with the race detector, which
// derives ordering from them.
package rawio

// maxSize bounds the time in one call. Longer transfers use ordinary calls, so
// the monitor thread runs, and can preempt, whenever there is bulk work.
const maxSize = 64 << 10
