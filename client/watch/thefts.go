package watch

import (
	"slices"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// An estate is what the log gave a holder before its first watch began, less what it signed
// away. The registry's list will not do, since an intruder has already taken its loot out of that.
type estate struct {
	*succession
	// end is the watch's first entry.
	end     uint64
	numbers filter.Numbers
	// thefts are the transfers of those numbers that the holder did not authorize, and no recovery has judged.
	thefts []Event
	// changed is set by the first change, after which no import is the founding's.
	changed bool
}

func newEstate(id entry.HolderID, chain *trust.Chain, end uint64) *estate {
	return &estate{succession: newSuccession(id, chain), end: end}
}

func (e *estate) takeImports(items []entry.Imported) {
	for _, item := range items {
		switch {
		case e.changed || item.Holder != e.id:
		case item.What == entry.ImportHolding:
			e.numbers.Add(item.Name.Range)
		case item.What == entry.ImportHolder:
			e.demand = rules.DemandIn(&entry.SetFields{Fields: item.Fields})
		}
	}
}

// take follows any change, in the order of the log. It checks the signatures of those that it judges.
func (e *estate) take(index uint64, change *entry.Change, setAside bool) {
	if index >= e.end {
		return
	}
	e.changed = true
	switch op := change.Op.(type) {
	case *entry.AddNumbers:
		if e.id == entry.Pool && !setAside {
			e.numbers.Add(op.Range)
		}
	case *entry.Transfer:
		switch {
		case op.To == e.id:
			if !setAside {
				e.numbers.Add(op.Range)
			}
		case index < e.judged: // even if it was set aside, since a later ruling may have let it stand
			e.numbers.Remove(op.Range)
		case op.From == e.id:
			e.takeSale(stepOf(index, change, false), op.Range)
		case e.numbers.Meets(op.Range):
			e.noteTheft(stepOf(index, change, false), filter.AnotherHolder)
		}
	default:
		if bearsOnPast(op) && slices.Contains(change.Parties(), e.id) {
			e.follow(stepOf(index, change, setAside))
		}
	}
}

func (e *estate) takeSale(sale keyring.Step, numbers number.Range) {
	if doubt := e.doubtOf(sale); doubt != "" {
		e.numbers.Add(numbers)
		e.noteTheft(sale, doubt)
	} else {
		e.numbers.Remove(numbers)
	}
}

// doubtOf judges a sale by the keys and thresholds of its own day. It returns "" for one that they or the trustees signed.
func (e *estate) doubtOf(sale keyring.Step) filter.Doubt {
	then, change := e.powersAt(sale.Index), sale.Change
	seller := rules.Party{Transfer: then.TransferThreshold, Manage: then.ManageThreshold, Contact: then.rolesOf}
	switch {
	case change.Context != signers.EpochAt(e.chain, sale.Index).Context || change.Stamp.Seen > sale.Index:
		return filter.StaleChange
	case e.isOrder(sale, then), seller.Authorizes(change.Op, sale.Signers) && !e.isIrregular(sale, then):
		return ""
	case e.ring.Has(sale.Signers):
		return filter.TooFewKeys
	}
	return filter.UnknownKey
}

func (e *estate) noteTheft(transfer keyring.Step, doubt filter.Doubt) {
	event := changeEvent(e.id, transfer.Index, transfer.Change, transfer.Signers)
	event.Foreign, event.Reason, event.Confirm = true, string(doubt), doubt != filter.AnotherHolder
	e.thefts = append(e.thefts, event)
}

// bequeath has a member watch the numbers too, but for those to drop.
func (e *estate) bequeath(m *member, drop []number.Range) {
	numbers := slices.Clone(e.numbers)
	for _, r := range drop {
		numbers.Remove(r)
	}
	m.filter.Numbers, m.thefts = number.Union(slices.Concat(numbers, m.filter.Numbers)...), e.thefts
}

// reportThefts must succeed before a position with keys is saved, since a watch from that does not look back.
func (b *beginning) reportThefts(report func(Event) error) error {
	for _, m := range b.members {
		for _, event := range m.thefts {
			if err := report(event); err != nil {
				return err
			}
		}
	}
	return nil
}
