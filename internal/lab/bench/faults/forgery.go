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
	forger := i.Network.getForger(target.Name)
	endFault := i.startFault(event, target, checker.EffectForgery)
	forger.SetForgery(forgery)
	i.scheduleEnd(event, func(context.Context) error {
		// The history must cover every forged answer, so its record ends last.
		defer i.recordFault(event, target.Name, checker.EffectForgery, 0)()
		endFault()
		if !i.HasFault(target.Name, scenario.ForgeAnswers) {
			forger.SetForgery("")
		}
		return nil
	})
}
