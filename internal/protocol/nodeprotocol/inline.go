package nodeprotocol

import "time"

// MaxInlineObjectBytes limits SubmitChangeRequest.content.
const MaxInlineObjectBytes = 1 << 20

// MinCachedStoreLatency is the latency of the object store from which a scheduler serves such
// objects to its own workers. They download as fast from a nearer store, at no cost to the schedulers.
const MinCachedStoreLatency = 20 * time.Millisecond
