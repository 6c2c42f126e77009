package leads

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// Start is the first entry that is known to belong to the intrusion, or the log's size if there is none. It passes
// over a root cause that no key signed and on which nothing relied, since that leads nowhere.
func Start(c explain.Case) uint64 {
	start := c.Head.Size
	isNew := func(change *findings.Change) bool { return !c.Told(change) && c.Doubt(change) == nil }
	for cause := range c.Every(func(change *findings.Change) bool { return change.Class.IsRootCause() && isNew(change) }) {
		if len(cause.Signers) > 0 {
			start = cause.Index
			break
		}
	}
	reliedOn := map[uint64]bool{}
	for change := range c.Judged() {
		for _, index := range change.Causes {
			if index < start && !c.Told(change) {
				reliedOn[index] = true
			}
		}
	}
	for change := range c.Judged() {
		if change.Index >= start || reliedOn[change.Index] && isNew(change) {
			start = min(start, change.Index)
			break
		}
	}
	for _, change := range c.Irregular {
		if isIntruders(&change) {
			start = min(start, change.Index)
		}
	}
	if rest := c.Irregulars.Unlisted; rest != nil && rest.First > 0 {
		start = min(start, rest.First)
	}
	for _, theft := range c.Ruling.Stolen {
		start = min(start, theft.From)
	}
	return start
}

func isIntruders(irregular *findings.Change) bool {
	return (!irregular.Doubtful || irregular.Doubt != "") && findings.IsIntruders(irregular.Doubt, irregular.Decision)
}

// suspects are the holders and keys that something points at.
type suspects struct {
	links     map[entry.HolderID]Link
	keys      map[sig.PublicKey]*suspectKey
	confirmed map[Confirmation]bool
}

// A suspectKey signed a forgery, or is ruled stolen.
type suspectKey struct {
	from      uint64
	forgeries []uint64
	// enrolments are those that it signed since, and that its owner has not confirmed.
	enrolments []uint64
	ruled      bool
	excepted   map[uint64]bool
	owners     []entry.HolderID
}

// newSuspects has those that the findings point at.
func newSuspects(c explain.Case, s *state.State, o Options) *suspects {
	k := &suspects{links: map[entry.HolderID]Link{}, keys: map[sig.PublicKey]*suspectKey{}, confirmed: o.Confirmed}
	for _, id := range o.Holders {
		k.link(id, Named)
	}
	impact := c.Impact()
	for _, h := range impact.Gainers {
		k.link(h.ID, Gained)
	}
	for _, h := range impact.Caught {
		k.link(h.ID, Dealt)
	}
	// A thief can make its holder look like a victim, by forging a sale of something that it has.
	for _, h := range impact.Victims {
		if h.Dealt() {
			k.link(h.ID, Dealt)
		}
		if h.Gained() {
			k.link(h.ID, Gained)
		}
	}
	for _, change := range c.Irregular {
		if isIntruders(&change) && (change.Op == entry.CodeTransfer.String() || change.Op == entry.CodeEnrol.String()) {
			k.link(change.Parties[len(change.Parties)-1], Gained)
		}
	}
	if rest := c.Irregulars.Unlisted; rest != nil {
		for _, id := range rest.Gainers {
			k.link(id, Gained)
		}
	}
	k.addKeys(c, s)
	return k
}

// link keeps the strongest link of each holder. The pool is nobody's to own.
func (k *suspects) link(id entry.HolderID, link Link) {
	if old := k.links[id]; id != entry.Pool && (old == 0 || link < old) {
		k.links[id] = link
	}
}

func (k *suspects) key(key sig.PublicKey, from uint64) *suspectKey {
	if k.keys[key] == nil {
		k.keys[key] = &suspectKey{from: from, excepted: map[uint64]bool{}}
	}
	k.keys[key].from = min(k.keys[key].from, from)
	return k.keys[key]
}

func (k *suspects) addKeys(c explain.Case, s *state.State) {
	plantedOn, sought := map[sig.PublicKey]entry.HolderID{}, map[sig.PublicKey]bool{}
	isNew := func(change *findings.Change) bool {
		return !c.Told(change) && change.Class != verdict.Superseded && c.Doubt(change) == nil
	}
	for change := range c.Every(isNew) {
		for _, signer := range change.Signers {
			if change.IsForgery() && c.Heeds(change, signer) {
				key := k.key(signer, change.Index)
				key.forgeries, sought[signer] = append(key.forgeries, change.Index), true
			}
		}
		if added := change.AddedContact(); added != nil && c.Heeds(change, added.Contact.Key) {
			plantedOn[added.Contact.Key], sought[added.Contact.Key] = added.Holder, true
		}
	}
	for _, theft := range c.Ruling.Stolen {
		key := k.key(theft.Key, theft.From)
		key.ruled, sought[theft.Key] = true, true
		for _, index := range theft.Except {
			key.excepted[index] = true
		}
	}
	for key, holders := range explain.HoldersOf(s, sought) {
		// Any holder can name the registrar's key as a contact, and only the registrar can do so for the pool.
		if slices.Contains(holders, entry.Pool) {
			holders = []entry.HolderID{entry.Pool}
		}
		if suspect := k.keys[key]; suspect != nil {
			suspect.owners = holders
		}
		for _, id := range holders {
			if victim, planted := plantedOn[key]; planted && id != victim {
				k.link(id, SharesKey)
			}
		}
	}
}

// doubts reports whether a key's signature at an index may be a thief's, as far as its owner has not said otherwise.
func (k *suspects) doubts(key sig.PublicKey, index uint64) bool {
	suspect := k.keys[key]
	if suspect == nil || index < suspect.from || suspect.excepted[index] {
		return false
	}
	silent := func(owner entry.HolderID) bool { return !k.confirmed[Confirmation{owner, index}] }
	return len(suspect.owners) == 0 || slices.ContainsFunc(suspect.owners, silent)
}

// isConfirmed reports whether a seller stands by the sale that these keys of its own signed.
func (k *suspects) isConfirmed(seller entry.HolderID, index uint64, keys []sig.PublicKey) bool {
	excepted := func(key sig.PublicKey) bool { return k.keys[key] != nil && k.keys[key].excepted[index] }
	return slices.ContainsFunc(keys, excepted) || k.confirmed[Confirmation{seller, index}]
}
