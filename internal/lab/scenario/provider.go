package scenario

import (
	"slices"

	"go.yaml.in/yaml/v3"
)

// Provider is a hosting provider or network, which can fail as a whole.
type Provider struct {
	Name string
	// Share is its weight in the division of each site's operators.
	Share float64
}

func (s *Scenario) hasProvider(name string) bool {
	return slices.ContainsFunc(s.Providers, func(provider Provider) bool { return provider.Name == name })
}

func (s *Scenario) decodeProvider(node *yaml.Node) error {
	var provider Provider
	err := decodeMapping(node, "a provider", map[string]decoder{
		"name":  bindName(&provider.Name, s.hasProvider),
		"share": bindFloat(&provider.Share, 1e-9, 1e9),
	}, "name", "share")
	s.Providers = append(s.Providers, provider)
	return err
}
