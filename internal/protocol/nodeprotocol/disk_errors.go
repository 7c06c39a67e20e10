package nodeprotocol

const (
	// DiskHangPrefix begins WorkerReport.disk_error if the disk hangs, which may end by itself.
	DiskHangPrefix = "a file operation has not returned"
	// DiskErrorPrefix precedes WorkerReport.disk_error in the reason of a quarantine.
	DiskErrorPrefix = "disk error: "
)
