package nodeprotocol

// UnknownClusterID is the pb.GetStatusResponse.AwaitedClusterId of a new cluster whose credentials are too old for a first start.
const UnknownClusterID = "unknown"

// LateStartProblem describes such a cluster.
const LateStartProblem = "these schedulers have started an empty cluster over 30 days after 'chunksched init', so their credentials may have served another: " +
	"correct --archive and empty their data directories, or restore a backup; or, if this cluster is meant to be new, " +
	"write its ID to the file cluster-id beside each scheduler's credentials, and restart them"
