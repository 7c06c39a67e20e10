package router

import "slices"

// newRevocationCheck answers from stored, which may be nil, until the router has a snapshot.
// A restarted relay accepts sessions before that, even while the schedulers are down.
func (r *Router) newRevocationCheck(stored *Snapshot) func(name string) bool {
	var storedNames []string
	if stored != nil {
		storedNames = stored.RevokedNodes()
	}
	return func(name string) bool {
		if current := r.selector.Snapshot(); current.Number() != 0 {
			return current.IsRevoked(name)
		}
		_, isRevoked := slices.BinarySearch(storedNames, name)
		return isRevoked
	}
}
