package audit

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// BadUpkeep is the cause when an earlier upkeep continued from another history
// than the witnesses had cosigned.
const BadUpkeep Cause = "bad-upkeep"

// DroppedByUpkeeps lists the branches that bad upkeeps left out of a log, and
// that no record has given up.
func DroppedByUpkeeps(chain *trust.Chain, log *stitch.Tree) (branches []checkpoint.Tree) {
	for {
		bad := chain.CheckUpkeeps(log.RootAt, branches...)
		if bad == nil {
			return branches
		}
		branches = append(branches, bad.Branches...)
	}
}

// checkUpkeeps refuses a log that an upkeep may have robbed of saved updates,
// until the trustees give those up in public. drafted may be nil.
func (a *Auditor) checkUpkeeps(log *stitch.Tree, drafted *trust.Record) *Refusal {
	givingUp := a.Draft.GiveUp.Branches
	if drafted != nil {
		givingUp = drafted.Abandoned
	}
	bad := a.Chain.CheckUpkeeps(log.RootAt, givingUp...)
	if bad == nil {
		return nil
	}
	unnamed := slices.DeleteFunc(DroppedByUpkeeps(a.Chain, log), func(t checkpoint.Tree) bool { return slices.Contains(givingUp, t) })
	var branches []string
	for _, t := range bad.Branches {
		branches = append(branches, fmt.Sprintf("size %d with root %s", t.Size, t.Root))
	}
	giveUp := a.Draft.GiveUp // which may have chosen the head
	giveUp.Branches = slices.Concat(givingUp, unnamed)
	return &Refusal{
		Cause:  BadUpkeep,
		Reason: fmt.Sprintf("%v; the log lacks what the others had cosigned: %s", bad, firstFew(branches)),
		WayOn: "The log has gone on from that head, so no copy can put those entries back: members must send their changes again, and the mirrors' dead branches show which. " +
			`To go on, the trustees say so in public: put the "give_up" object from ` + FindingsFile + ` in their ruling, and run again with --ruling.`,
		GiveUp: &giveUp,
	}
}
