package recovery

import (
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/trust"
)

// The proposal is made twice: from the options before the fence, and from the record once that is drafted.
// The two are the same unless something was amended in between, and trustees are then shown what.

// proposeFence returns the order that the options ask for.
func (q *request) proposeFence(o *Options, reason string) (*trust.Fence, error) {
	e := q.view.chain.Current()
	if o.Propose == nil || o.isQuorumAtHand(q.view.chain) {
		return e.Fence(reason), nil
	}
	p, err := q.proposal(o, reason)
	if err != nil {
		return nil, err
	}
	if err := p.CheckReadable(); err != nil {
		return nil, err
	}
	if err := o.Propose(p); err != nil {
		return nil, err
	}
	return p.Fence(), nil
}

// proposal is all that the options ask of the next record.
func (q *request) proposal(o *Options, reason string) (*board.Proposal, error) {
	config, pool, err := q.checkNewKeys(nil)
	if err != nil {
		return nil, err
	}
	e := q.view.chain.Current()
	p := board.Propose(trust.Recovery, e, reason)
	p.Config, p.Pool, p.Operators, p.Ruling = config, pool, q.operators, q.nextRuling()
	p.Members, p.DropBases, p.CutAt, p.FenceAnyway = o.Members, q.bases.Drop, q.cutAt, o.FenceAnyway
	p.SetVersion(e, q.bases.Version(q.view.chain, &config, p.Ruling.NamedReach()))
	return p, nil
}

// proposeRecord proposes what a record has. What no record shows stays as it was at the fence, unless the options give it.
func (q *request) proposeRecord(o *Options, record *trust.Record) error {
	if o.Propose == nil {
		return nil
	}
	p := board.Propose(trust.Recovery, q.view.chain.Current(), ceremony.ReasonOf(record.Fence))
	if order, _ := durable.Load(q.view.dir.path(FenceFile), trust.ParseFence); order != nil { // without it, the proposal only counts as amended
		if atFence, _ := board.ProposalIn(order); atFence != nil && atFence.Record == p.Record {
			p.Members, p.CutAt, p.FenceAnyway = atFence.Members, atFence.CutAt, atFence.FenceAnyway
		}
	}
	p.Config, p.Pool, p.Operators, p.Ruling = record.Config, record.Pool, record.Operators, q.view.drafts().rulingOf(record)
	p.DropBases = q.bases.Drop
	p.SetVersion(q.view.chain.Current(), record.Version())
	if len(o.Members) > 0 {
		p.Members = o.Members
	}
	if len(record.Abandoned) > 0 || q.cutAt != nil && *q.cutAt == record.Head {
		p.CutAt = new(record.Head)
	}
	return o.Propose(p)
}
