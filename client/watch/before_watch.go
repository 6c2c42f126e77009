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
	"meridian.example/cadastre/verdict"
)

// holdingsBeforeWatch is what the log gave a holder before its first watch began, less what it signed
// away. The registry's list will not do, since an intruder has already taken its loot out of that.
type holdingsBeforeWatch struct {
	*succession
	// end is the watch's first entry.
	end     uint64
	numbers filter.Numbers
	// ever are the numbers of every transfer that named the holder, and sold those that it last signed away. The pool's are not kept.
	ever filter.Numbers
	sold filter.Sales
	// losses are the holder's sales that stand, and the transfers of its numbers in another's name that no recovery has judged.
	losses []Event
	// changed is set by the first change, after which no import is the founding's.
	changed bool
}

func newHoldingsBeforeWatch(id entry.HolderID, chain *trust.Chain, end uint64) *holdingsBeforeWatch {
	return &holdingsBeforeWatch{succession: newSuccession(id, chain), end: end}
}

func (h *holdingsBeforeWatch) takeImports(items []entry.Imported) {
	for _, item := range items {
		switch {
		case h.changed || item.Holder != h.id:
		case item.What == entry.ImportHolding:
			h.gain([]number.Range{item.Name.Range})
		case item.What == entry.ImportHolder:
			h.demand = rules.DemandIn(&entry.SetFields{Fields: item.Fields})
		}
	}
}

// take follows any change, in the order of the log. It checks the signatures of those that it judges.
// setAside is a recovery's verdict on a change that names the holder, or nil.
func (h *holdingsBeforeWatch) take(e *filter.Entry, setAside *verdict.Verdict) {
	index, change := e.Index, e.Change
	if index >= h.end {
		return
	}
	h.changed = true
	switch op := change.Op.(type) {
	case *entry.AddNumbers:
		if h.id == entry.Pool {
			h.gain(filter.PartsThatStand(op.Range, setAside))
		}
	case *entry.Transfer:
		if h.id != entry.Pool && (op.To == h.id || op.From == h.id) {
			h.ever.Add(op.Range)
		}
		switch {
		case op.To == h.id:
			h.gain(filter.PartsThatStand(op.Range, setAside))
		case op.From == h.id:
			h.takeSale(e, filter.PartsThatStand(op.Range, setAside))
		// No recovery lets another holder's transfer of these numbers stand, so a judged one took nothing.
		case index >= h.judged && h.numbers.Meets(op.Range):
			h.noteLoss(stepOf(e, false), filter.AnotherHolder)
		}
	default:
		if bearsOnPast(op) && slices.Contains(change.Parties(), h.id) {
			h.follow(stepOf(e, setAside != nil))
		}
	}
}

func (h *holdingsBeforeWatch) gain(parts []number.Range) {
	for _, r := range parts {
		h.numbers.Add(r)
		h.sold.Remove(r)
	}
}

// takeSale notes even a sale that the holder's keys signed, since only the holder knows whether they were stolen.
// The pool's are the exception: they are every allocation that the registry ever made.
func (h *holdingsBeforeWatch) takeSale(e *filter.Entry, parts []number.Range) {
	if e.Index >= h.judged {
		sale := stepOf(e, false)
		if doubt := h.doubtOf(sale); doubt != "" {
			h.gain(parts)
			h.noteLoss(sale, doubt)
			return
		}
	}
	if h.id != entry.Pool && len(parts) > 0 {
		h.noteLoss(stepOf(e, false), "")
		for _, r := range parts {
			h.sold.Add(filter.Sale{Range: r, Index: e.Index})
		}
	}
	for _, r := range parts {
		h.numbers.Remove(r)
	}
}

// doubtOf judges a sale by the keys and thresholds of its own day. It returns "" for one that they or the trustees signed.
func (h *holdingsBeforeWatch) doubtOf(sale keyring.Step) filter.Doubt {
	then, change := h.powersAt(sale.Index), sale.Change
	switch {
	case change.Context != signers.EpochAt(h.chain, sale.Index).Context || change.Stamp.Seen > sale.Index:
		return filter.StaleChange
	case h.isOrder(sale, then), then.Authorizes(change.Op, sale.Signers) && !h.isIrregular(sale, then):
		return ""
	case h.ring.Has(sale.Signers):
		return filter.TooFewKeys
	}
	return filter.UnknownKey
}

func (h *holdingsBeforeWatch) noteLoss(transfer keyring.Step, doubt filter.Doubt) {
	event := changeEvent(h.id, transfer.Index, transfer.Change, transfer.Signers)
	event.Foreign, event.Reason, event.Confirm = doubt != "", string(doubt), doubt != filter.AnotherHolder
	event.Order = doubt == "" && h.isOrder(transfer, h.powersAt(transfer.Index))
	h.losses = append(h.losses, event)
}

// handTo has a member watch the numbers too, but for those to drop, and report the losses.
func (h *holdingsBeforeWatch) handTo(m *member, drop []number.Range) {
	m.watchToo(h.numbers, drop)
	m.earlierLosses = h.losses
}

// handAllTo is handTo for a member that is told of no earlier sale. So it watches what one from the first entry would by now.
func (h *holdingsBeforeWatch) handAllTo(m *member, drop []number.Range) {
	m.filter.Sold = slices.Clone(h.sold)
	for _, r := range slices.Concat(drop, m.filter.Numbers) { // The registry lists the latter as the holder's.
		m.filter.Sold.Remove(r)
	}
	m.watchToo(slices.Concat(h.numbers, h.ever), drop)
}

func (m *member) watchToo(wanted, drop []number.Range) {
	numbers := filter.Numbers(number.Union(slices.Clone(wanted)...))
	for _, r := range drop {
		numbers.Remove(r)
	}
	m.filter.Numbers = number.Union(slices.Concat(numbers, m.filter.Numbers)...)
}

// reportEarlierLosses must succeed before a position with keys is saved, since a watch from that does not look back.
func (b *beginning) reportEarlierLosses(report func(Event) error) error {
	for _, m := range b.members {
		for _, event := range m.earlierLosses {
			if err := report(event); err != nil {
				return err
			}
		}
	}
	return nil
}
