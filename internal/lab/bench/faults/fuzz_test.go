package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeExternalFault(f *testing.F) {
	f.Add([]byte(`{"node": "w1", "effect": "` + externalEffects[0] + `", "from": 1.5, "to": 2}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if fault, err := decodeExternalFault(line); err == nil {
			require.NotEmpty(t, fault.Node)
			require.True(t, fault.To == 0 || fault.To >= fault.From)
		}
	})
}
