package sim

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// randomOperator does what the scenario format cannot: the calls of the admin API.
type randomOperator struct {
	*testCluster
	random *rand.Rand
}

// scheduleOperatorActions spreads random actions over the measured period.
func scheduleOperatorActions(c *testCluster, random *rand.Rand) {
	o := &randomOperator{testCluster: c, random: random}
	actions := drawSubset(random, []func(){
		o.submitEdits, o.submitEdits, o.submitEdits, o.cancelEdit, o.changeSetting, o.changeSetting, o.togglePause,
		o.setDraining, o.changeFloor, o.markDead, o.revokeWorker, o.loseSchedulerDisks,
	})
	for range drawItem(random, 0, 5, 15, 30) {
		c.runAfter(drawBetween(random, 0, c.scenario.Duration), drawItem(random, actions...))
	}
}

func (o *randomOperator) submitEdits() {
	for range drawBetween(o.random, 1, 3) {
		o.propose(o.edits.drawSubmission(o.random, o.getState()))
	}
	if o.random.IntN(3) == 0 {
		o.runAfter(drawBetween(o.random, 0, 3*o.settings.HeartbeatInterval), o.cancelEdit)
	}
}

func (o *randomOperator) cancelEdit() {
	var ids []uint64
	for change := range o.getState().PendingChanges() {
		if change.Dataset().Name() == editedDataset {
			ids = append(ids, change.ID())
		}
	}
	if len(ids) > 0 {
		o.propose(placement.NewEffectCommand(catalog.NewCancelEffect(drawItem(o.random, ids...), "admin")))
	}
}

// changeSetting may draw an invalid combination, which the state must refuse.
func (o *randomOperator) changeSetting() {
	heartbeat := o.scenario.Settings.HeartbeatInterval
	key := drawItem(o.random, "grace_window", "max_query_duration", "repair_delay", "heartbeat_interval", "origin_budget")
	value := (drawBetween[time.Duration](o.random, 3, 15) * heartbeat).String()
	switch key {
	case "max_query_duration":
		if o.isSatisfiable {
			// The clients keep their pace, which a lower limit would forbid.
			value = (o.scenario.Settings.MaxQueryDuration + drawBetween[time.Duration](o.random, 0, 10)*heartbeat).String()
		}
	case "heartbeat_interval":
		value = drawItem(o.random, heartbeat/2, heartbeat, 2*heartbeat).String()
	case "origin_budget":
		value = strconv.Itoa(drawItem(o.random, 0, 1, 20)*meanChunkSize) + "B/s"
	}
	o.updateSettings(map[string]string{key: value})
}

func (o *randomOperator) togglePause() {
	o.updateSettings(map[string]string{
		drawItem(o.random, "pause_rebalance", "pause_deletions", "pause_downloads"): drawItem(o.random, "true", "false"),
	})
}

func (o *randomOperator) setDraining() {
	name := drawItem(o.random, o.workers...).Name
	setDraining := func(isDraining bool) {
		o.propose(placement.NewEffectCommand(catalog.NewDrainEffect(name, isDraining)))
	}
	setDraining(true)
	if o.random.IntN(3) > 0 {
		o.runAfter(drawBetween(o.random, 0, 10*o.settings.HeartbeatInterval), func() { setDraining(false) })
	}
}

func (o *randomOperator) changeFloor() {
	definition := &pb.Dataset{Name: drawItem(o.random, o.scenario.Datasets...).Name, Replicas: uint32(drawBetween(o.random, 1, maxFloor))}
	o.propose(placement.NewEffectCommand(&pb.CatalogEffect{Effect: &pb.CatalogEffect_UpdateDataset{UpdateDataset: definition}}))
}

func (o *randomOperator) markDead() {
	o.propose(&pb.Command{Command: &pb.Command_MarkDead{MarkDead: &pb.MarkDead{}}})
}

// revokeWorker also stops the worker, which no node would talk to any more.
func (o *randomOperator) revokeWorker() {
	if host := drawItem(o.random, o.workers...); !host.hasLeft {
		o.propose(placement.NewEffectCommand(catalog.NewRevokeEffect(host.Name)))
		host.leave()
	}
}

func (o *randomOperator) loseSchedulerDisks() {
	o.requestRecovery(drawItem(o.random, recoveryFromArchive, recoveryFromNewestDisk))
}

// requestRecovery ends the term, so that the next one begins with a recovery.
func (c *testCluster) requestRecovery(source recoverySource) {
	c.log.leader, c.log.nextRecovery = nil, source
	c.log.updateMembership()
}
