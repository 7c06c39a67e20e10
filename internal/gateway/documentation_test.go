package gateway

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestDocumentsListEveryEndpointAndCode(t *testing.T) {
	reference, err := os.ReadFile("../../docs/gateway-api.md")
	require.NoError(t, err)
	for kind, status := range statusByCode {
		row := regexp.MustCompile(fmt.Sprintf("(?m)^\\| %d \\| [^|]*`%s`", status, kind))
		assert.True(t, row.Match(reference), "gateway-api.md lacks %s with status %d", kind, status)
	}

	encoded, err := os.ReadFile("../../docs/openapi.yaml")
	require.NoError(t, err)
	var specification struct {
		Paths      map[string]map[string]any
		Components struct {
			Schemas map[string]struct {
				Properties map[string]struct{ Enum []code }
			}
		}
	}
	require.NoError(t, yaml.Unmarshal(encoded, &specification))
	assert.ElementsMatch(t, slices.Collect(maps.Keys(statusByCode)), specification.Components.Schemas["Problem"].Properties["code"].Enum)
	for _, route := range listEndpoints() {
		assert.Contains(t, specification.Paths[route.pattern], strings.ToLower(route.method), route.pattern)
	}
}
