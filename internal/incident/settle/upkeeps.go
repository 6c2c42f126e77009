package settle

import (
	"fmt"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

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

// CheckUpkeeps refuses a log that an upkeep may have robbed of saved updates,
// until the trustees give those up in public. drafted may be nil.
func (q *Search) CheckUpkeeps(s *Standing, drafted *trust.Record) *findings.Refusal {
	var givingUp []checkpoint.Tree
	if drafted != nil {
		givingUp = drafted.Abandoned
	} else if s.IsCut {
		return nil
	}
	bad := q.Chain.CheckUpkeeps(s.Head.Tree.RootAt, givingUp...)
	if bad == nil {
		return nil
	}
	var branches []string
	for _, t := range bad.Branches {
		branches = append(branches, CutName(t))
	}
	return s.RefuseUncut(findings.BadUpkeep, fmt.Sprintf("%v; the log lacks what the others had cosigned: %s", bad, findings.FirstFew(branches)),
		"The log has gone on from that head, so no copy can put those entries back: members must send their changes again, and the mirrors' dead branches show which.")
}
