package conversion

import (
	"fmt"
	"net/http"
	"strconv"
	"sync"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// workerGate postpones the conversion until two thirds of the workers that are not dead are upgraded. The others
// are refused afterwards, and both deletions and the committee need the reports of a majority.
type workerGate struct {
	isForced bool
	mutex    sync.Mutex
	// upgradedNames has the workers that have called this process with this release. The
	// state does not show the upgrade of one that has not registered since.
	upgradedNames map[string]bool
}

// ObserveWorkers wraps the handler of the workers' streams, which refuses them while the conversion is pending.
func (c *Converter) ObserveWorkers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !c.isCurrent.Load() {
			if identity, err := c.process.Credentials.Authorize(request.TLS, pki.RoleWorker); err == nil {
				// An earlier release sends no level.
				level, _ := strconv.Atoi(request.Header.Get(nodeprotocol.FeatureLevelHeader))
				c.workers.mutex.Lock()
				c.workers.upgradedNames[identity.Name] = level >= nodeprotocol.FeatureLevel
				c.workers.mutex.Unlock()
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// checkWorkers fails while too few workers are upgraded.
func (c *Converter) checkWorkers() error { return c.checkUpgrades(c.listRegisteredWorkers()) }

// CheckRoster fails while a recovery must not seal recovered, because that would convert it too early.
func (c *Converter) CheckRoster(recovered *catalog.Catalog) error {
	if recovered.HasGenerations() {
		return nil
	}
	isUpgraded := map[string]bool{}
	for _, name := range recovered.Roster().GetNames() {
		if !recovered.IsRevoked(name) {
			isUpgraded[name] = false
		}
	}
	return c.checkUpgrades(isUpgraded)
}

// checkUpgrades maps each worker's name to what the state shows of its upgrade.
func (c *Converter) checkUpgrades(isUpgraded map[string]bool) error {
	if c.workers.isForced {
		return nil
	}
	upgradedCount := 0
	c.workers.mutex.Lock()
	defer c.workers.mutex.Unlock()
	for name, wasUpgraded := range isUpgraded {
		if calledUpgraded, hasCalled := c.workers.upgradedNames[name]; calledUpgraded || !hasCalled && wasUpgraded {
			upgradedCount++
		}
	}
	if 3*upgradedCount >= 2*len(isUpgraded) {
		return nil
	}
	return fmt.Errorf("%d of %d workers are upgraded, and the conversion of the state needs two thirds: "+
		"upgrade or start the workers, or start the earlier release on all three schedulers again; "+
		"if the workers are gone, pass --force-upgrade", upgradedCount, len(isUpgraded))
}

// listRegisteredWorkers maps the name of each worker that is not dead to whether it registered with this release.
func (c *Converter) listRegisteredWorkers() map[string]bool {
	isUpgraded := map[string]bool{}
	c.machineMutex.Lock()
	if c.machine.IsActive() {
		for _, name := range c.machine.ListWorkers() {
			isUpgraded[name] = false
		}
	}
	c.machineMutex.Unlock()
	view := c.driver.Lock()
	defer view.Unlock()
	for worker := range view.State.Workers() {
		if worker.Liveness() != placement.Dead {
			isUpgraded[worker.Name()] = worker.Spec().GetFeatureLevel() >= nodeprotocol.FeatureLevel
		}
	}
	return isUpgraded
}
