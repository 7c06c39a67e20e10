package faults

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func TestOnlyClassesThatAFaultCanTargetAreProxied(t *testing.T) {
	for eventClass, expectedClasses := range map[string][]string{"": {"large", "small"}, "small": {"small"}} {
		s := &scenario.Scenario{
			Workers: []scenario.WorkerClass{{Name: "large", Count: 9}, {Name: "small", Count: 1}},
			Events:  []scenario.Event{{Action: scenario.SlowWorkers, Class: eventClass}, {Action: scenario.PauseWorkers}},
		}
		network := NewNetwork(s)
		t.Cleanup(network.Close)
		var proxiedClasses []string
		for _, class := range s.Workers {
			network.addWorker(scenario.Worker{Name: class.Name, Class: &class})
			node := &localcluster.Node{NodeSpec: localcluster.NodeSpec{Name: class.Name}, Address: "127.0.0.1:1"}
			advertised, err := network.AdvertiseWorker(node)
			require.NoError(t, err)
			if advertised != node.Address {
				proxiedClasses = append(proxiedClasses, class.Name)
			}
		}
		assert.Equal(t, expectedClasses, proxiedClasses)
		assert.Equal(t, eventClass == "", network.ProxiesMostReads())
	}
}
