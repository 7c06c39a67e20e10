package faults

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/lab/bench/intercept"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// forgeAnswers gives each target the next forgery in turn. A target keeps to one,
// because a gateway stops asking a worker after the first that it detects.
func (i *Injector) forgeAnswers(event scenario.Event, target *member) {
	forgery := intercept.Forgeries[int(i.forgeryCount.Add(1)-1)%len(intercept.Forgeries)]
	i.changeFaults(target, func() { target.forgery = forgery })
	endFault := i.startFault(event, target, checker.EffectForgery)
	i.scheduleEnd(event, func(context.Context) error { endFault(); return nil })
}

// updateForger makes a node's forger, if it has one, follow its active faults.
func (i *Injector) updateForger(target *member) {
	forger := i.Network.getForger(target.Name)
	switch {
	case forger == nil:
	case target.hasFault(scenario.ForgeAnswers):
		forger.SetForgery(target.forgery)
	default:
		forger.SetForgery("")
	}
}
