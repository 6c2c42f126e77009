package history

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A Cast is the honest holders of a history's plot, and the registrar. Each knows what it did itself, and no more.
type Cast struct{ plot *plot }

// Cast tells the history's plot again, which writes nothing.
func (o Options) Cast() (Cast, error) {
	w, err := newWorld(o)
	if err != nil {
		return Cast{}, err
	}
	return Cast{w.plot}, nil
}

// Answer returns the signed dispute of the holder with this handle or identity, and its handle. The
// dispute is nil for a holder that has nothing to say, is the thief's, or is not in the plot.
func (c Cast) Answer(name string) (handle string, _ *dispute.Dispute) {
	p := c.plot
	everyone := append([]actor{p.pool()}, p.cast...)
	i := slices.IndexFunc(everyone, func(a actor) bool {
		return a.id.String() == name || rules.FoldHandle(a.handle) == rules.FoldHandle(name)
	})
	if i < 0 {
		return name, nil
	}
	a := everyone[i]
	d := dispute.New(p.chain.Current(), a.id)
	for _, theft := range p.theftsFrom(a.id) {
		d.Stolen = append(d.Stolen, dispute.Theft{Key: theft.Key, From: theft.From})
	}
	for _, s := range p.steps {
		if s.act == nil || s.act.Index < p.forgery.act.Index {
			continue
		}
		sale, isSale := s.act.Op.(*entry.Transfer)
		switch named := (dispute.Entry{Index: s.act.Index, ID: s.act.ID}); {
		case !isSale || sale.From != a.id:
		case s.verdict == nil || s.verdict.Partly():
			d.Mine = append(d.Mine, named)
		case slices.Contains(p.ruling.Void, rules.Void{Index: named.Index, ID: named.ID}):
			d.NotMine, d.Note = append(d.NotMine, named), "We were forced to sign. Our key is safe."
		}
	}
	if d.CheckUnsigned() != nil {
		return a.handle, nil
	}
	d.Signatures = []dispute.Signature{{Key: a.key.Public, Value: p.signer.Sign(a.key, d.Digest())}}
	return a.handle, d
}

// theftsFrom returns the thefts of a holder's keys. Each is dated by the first valid change that the thief signed with it.
func (p *plot) theftsFrom(id entry.HolderID) (thefts []rules.Theft) {
	own := map[sig.PublicKey]bool{}
	for _, key := range p.registrars {
		own[key.Public] = id == entry.Pool
	}
	for _, s := range p.steps {
		if s.act == nil || s.verdict != nil {
			continue
		}
		if added, ok := s.act.Op.(*entry.AddContact); ok && added.Holder == id {
			own[added.Contact.Key] = true
		}
		// The intruder's own key only forged and approved, so the plot's ruling has no need of it.
		if key := p.stolenKey().Public; own[key] && thefts == nil && slices.Contains(s.act.Signers, key) {
			thefts = []rules.Theft{{Key: key, From: s.act.Index}}
		}
	}
	for _, theft := range p.ruling.Stolen {
		if own[theft.Key] {
			thefts = append(thefts, theft)
		}
	}
	return thefts
}
