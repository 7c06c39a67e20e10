package nodeprotocol

// WorkerALPN is an extra entry of a worker's TLS ClientHello, which no server selects.
// By it a scheduler gives the connection a low priority, before it spends CPU time on it.
const WorkerALPN = "chunksched-worker"
