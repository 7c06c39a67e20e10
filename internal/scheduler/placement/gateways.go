package placement

import "slices"

// maxSilentGateways bounds the list where gateways get a new name at every start.
const maxSilentGateways = 1000

// setGateways records the gateways in contact. Those that are no longer become silent.
func (s *State) setGateways(names []string) {
	gateways := slices.Sorted(slices.Values(names))
	isInContact := func(name string) bool {
		_, found := slices.BinarySearch(gateways, name)
		return found
	}
	lost := slices.DeleteFunc(slices.Clone(s.gateways), isInContact)
	s.gateways = gateways
	silent := slices.DeleteFunc(slices.Concat(lost, s.silentGateways), func(name string) bool { return isInContact(name) || s.IsRevoked(name) })
	s.silentGateways = silent[:min(len(silent), maxSilentGateways)]
	slices.Sort(s.silentGateways)
}

func (s *State) forgetSilentGateways(names ...string) {
	s.silentGateways = slices.DeleteFunc(slices.Clone(s.silentGateways), func(name string) bool { return slices.Contains(names, name) })
}
