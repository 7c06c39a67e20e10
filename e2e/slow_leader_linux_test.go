package e2e

import "testing"

func TestLeaderWithTheOnlySlowDiskIsReplaced(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	slow, _, _ := w.getSchedulersByRole(dev)
	// A write has two syncs, so the disk stays below the 3 s at which it has failed.
	defer w.injectFault(slow, "fdatasync", "delay_enter=1100ms")()
	waitUntil(t, "another scheduler leads", func() bool { return w.getStatus().Leader != slow.Name })
	w.putRows(100, 1)
}
