package mirror

import (
	"slices"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
)

const (
	// maxPending is how many recent pending checkpoints an upload may aim at.
	maxPending = 8
	// pendingLife is how long they bind the next add-checkpoint. One whose entries
	// never come would otherwise bar every other branch.
	pendingLife = 5 * time.Second
)

// pending holds the checkpoints that are approved and wait for their entries. Anyone
// can send a public checkpoint with no term, so the leader's are kept apart: such a
// request can neither push them out nor bind the leader to a branch.
type pending struct{ leader, others approvals }

// approvals are those of one sender, oldest first.
type approvals struct {
	list  []*gate.Approval
	added time.Time
}

// of returns the approvals that a request goes on from.
func (p *pending) of(req gate.Request) *approvals {
	if req.Term.Number != 0 {
		return &p.leader
	}
	return &p.others
}

// preferred returns all the approvals: the leader's first, and the newest first.
func (p *pending) preferred() []*gate.Approval {
	all := slices.Concat(p.others.list, p.leader.list)
	slices.Reverse(all)
	return all
}

// binding returns what the sender's next checkpoint must extend, or nil.
func (as *approvals) binding() *gate.Approval {
	if len(as.list) == 0 || time.Since(as.added) > pendingLife {
		return nil
	}
	return as.list[len(as.list)-1]
}

func (as *approvals) add(a *gate.Approval) {
	as.list = append(as.list[max(0, len(as.list)+1-maxPending):], a)
	as.added = time.Now()
}
