package leads

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A summary sorts the transfers that are leads by buyer, by key and by whom to ask.
type summary struct {
	c     explain.Case
	s     *state.State
	known *suspects
	leads *Leads

	holders   map[entry.HolderID]*Holder
	keys      map[sig.PublicKey]*Key
	questions map[entry.HolderID]*Question
}

func newSummary(c explain.Case, s *state.State, known *suspects, l *Leads) *summary {
	sum := &summary{c, s, known, l, map[entry.HolderID]*Holder{}, map[sig.PublicKey]*Key{}, map[entry.HolderID]*Question{}}
	for id, link := range known.links {
		if link.IsSuspect() {
			sum.holder(id)
		}
	}
	for key, suspect := range known.keys {
		if suspect.ruled {
			continue
		}
		sum.key(key, suspect.from, suspect.owners...).Forgeries = len(suspect.forgeries)
		for _, owner := range suspect.owners {
			sum.ask(owner, true, []sig.PublicKey{key}, slices.Concat(suspect.forgeries, suspect.enrolments)...)
		}
	}
	sum.addVoidedKeys()
	return sum
}

// addVoidedKeys keeps a key in sight whose owner has disowned one change, and may have missed others.
func (sum *summary) addVoidedKeys() {
	for _, void := range sum.c.Ruling.Void {
		change := sum.c.Skipped(void.Index)
		if change == nil || len(change.Parties) == 0 || sum.known.links[change.Parties[0]].IsSuspect() {
			continue
		}
		for _, key := range explain.KeysOf(sum.s, change.Parties[0], change.Signers) {
			if suspect := sum.known.keys[key]; suspect == nil || !suspect.ruled {
				sum.key(key, void.Index, change.Parties[0]).Voided++
			}
		}
	}
}

func (sum *summary) holder(id entry.HolderID) *Holder {
	if sum.holders[id] == nil {
		sum.holders[id] = &Holder{ID: id, Name: sum.c.NameIn(sum.s, id), Link: sum.known.links[id], Gains: []*Gain{}}
	}
	return sum.holders[id]
}

func (sum *summary) key(key sig.PublicKey, index uint64, owners ...entry.HolderID) *Key {
	k := sum.keys[key]
	if k == nil {
		k = &Key{Key: key, Role: sum.c.Role(key), From: sum.leads.From, Ops: map[string]int{}}
		if len(owners) > 0 {
			k.Owner = &owners[0]
		}
		if k.Owner != nil && *k.Owner != entry.Pool {
			k.Role = "a key of " + sum.c.NameIn(sum.s, *k.Owner)
		}
		sum.keys[key] = k
	}
	k.From = min(k.From, index)
	return k
}

func (sum *summary) ask(id entry.HolderID, direct bool, keys []sig.PublicKey, indexes ...uint64) {
	q := sum.questions[id]
	if q == nil {
		q = &Question{Holder: id, Name: sum.c.NameIn(sum.s, id), Keys: []sig.PublicKey{}, Suspect: sum.known.links[id].IsSuspect()}
		sum.questions[id] = q
	}
	q.Direct, q.Entries = q.Direct || direct, append(q.Entries, indexes...)
	for _, key := range keys {
		if !slices.Contains(q.Keys, key) {
			q.Keys = append(q.Keys, key)
			q.ByCustodian = q.ByCustodian || slices.Contains(rules.Custodians(sum.s), key)
		}
	}
}

func (sum *summary) addGain(t *deal) {
	gain := &Gain{Index: t.index, From: t.From, Seller: sum.c.NameIn(sum.s, t.From), Range: t.Range, Keys: explain.KeysOf(sum.s, t.From, t.signers())}
	gain.Confirmed = sum.known.isConfirmed(t.From, t.index, explain.VouchingKeysOf(sum.s, t.From, []entry.HolderID{t.To}, gain.Keys))
	buyer := sum.holder(t.To)
	buyer.Gains = append(buyer.Gains, gain)
	if gain.Confirmed {
		return
	}
	direct := buyer.Link.IsSuspect()
	if direct {
		sum.leads.Open++
		sum.leads.Standing = append(sum.leads.Standing, t.Range)
		for _, key := range gain.Keys {
			sum.key(key, t.index, t.From).Gains++
		}
	}
	// A registrar's key may have approved thousands of honest sales. Its keeper can clear those in one answer.
	waitsForKeeper := false
	for _, key := range t.doubtedBy(sum.known) {
		if suspect := sum.known.keys[key]; !suspect.ruled {
			for _, owner := range suspect.owners {
				sum.ask(owner, direct, []sig.PublicKey{key}, t.index)
				waitsForKeeper = owner == entry.Pool && buyer.Link == SuspectKey
			}
		}
	}
	// To ask a suspect about its sales to others would only warn the thief.
	if !waitsForKeeper && (direct || !sum.known.links[t.From].IsSuspect()) {
		sum.ask(t.From, direct, gain.Keys, t.index)
	}
}

// rank completes the leads.
func (sum *summary) rank() {
	l := sum.leads
	open := map[*Holder]int{}
	for _, h := range sum.holders {
		if open[h] = len(h.Unconfirmed()); open[h] > 0 || h.Link.IsSuspect() {
			h.Standing = sum.stillHeld(h)
			l.Holders = append(l.Holders, h)
		}
	}
	slices.SortFunc(l.Holders, func(a, b *Holder) int {
		return cmp.Or(cmp.Compare(a.Link, b.Link), open[b]-open[a], bytes.Compare(a.ID[:], b.ID[:]))
	})
	l.Keys = slices.AppendSeq(l.Keys, maps.Values(sum.keys))
	slices.SortFunc(l.Keys, func(a, b *Key) int {
		return cmp.Or(b.Forgeries-a.Forgeries, b.Gains-a.Gains, bytes.Compare(a.Key[:], b.Key[:]))
	})
	var later []*Question
	for _, q := range sum.questions {
		slices.Sort(q.Entries)
		if q.Entries = slices.Compact(q.Entries); q.Direct {
			l.Ask = append(l.Ask, q)
		} else {
			later = append(later, q)
		}
	}
	for _, list := range [][]*Question{l.Ask, later} {
		slices.SortFunc(list, func(a, b *Question) int {
			return cmp.Or(len(b.Entries)-len(a.Entries), cmp.Compare(a.Name, b.Name), bytes.Compare(a.Holder[:], b.Holder[:]))
		})
	}
	l.Ask = append(l.Ask, later...)
}

func (sum *summary) stillHeld(h *Holder) (held explain.Amount) {
	var got []number.Range
	for _, gain := range h.Unconfirmed() {
		got = append(got, gain.Range)
	}
	for _, r := range number.Union(got...) {
		for holding := range sum.s.EachHolding(r) {
			if part, ok := holding.Range.Intersect(r); ok && holding.Holder == h.ID {
				held = append(held, part)
			}
		}
	}
	return held
}

// Unconfirmed returns the gains that their sellers have not confirmed.
func (h *Holder) Unconfirmed() []*Gain {
	return slices.DeleteFunc(slices.Clone(h.Gains), func(g *Gain) bool { return g.Confirmed })
}
