package watch

import (
	"fmt"
	"math"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A listing is the registry's present word on a member's contacts and thresholds, yet to be checked against the holder's past.
type listing struct {
	member *member
	holder state.Holder
	from   Position
	// known are the position's contacts, or nil.
	known *filter.Contacts
}

// lacksKeys reports whether an earlier run left a position and no keys to go on with: it was stopped during the check, or is of release 0.7.0 or earlier.
func (l listing) lacksKeys() bool {
	return l.from.Holder != "" && l.from.Next > 0 && !l.from.hasContacts()
}

// isFirst reports whether no run has yet looked at what came before the member's place.
func (l listing) isFirst() bool {
	return l.known == nil && (l.from.Next == 0 || l.lacksKeys() && l.from.Keys == "")
}

// isIndex reports whether the member has only an entry to start at, so that its numbers there are not known.
func (l listing) isIndex() bool { return l.known == nil && l.from.Holder == "" && l.from.Next > 0 }

// powers are the contacts and thresholds that a past leads to. They implement rules.Keyring.
type powers struct {
	*state.Holder
	demand int
}

func (p powers) HasRole(_ entry.HolderID, key sig.PublicKey, wanted entry.Roles) bool {
	return p.Contact(key).UnlimitedRoles()&wanted != 0
}

func (p powers) EditRange(_ entry.HolderID, key sig.PublicKey) number.Range {
	return p.Contact(key).EditRange()
}

func (p powers) Demand(entry.HolderID) int { return p.demand }

// A succession applies the rules to a holder's steps, one after another.
type succession struct {
	id     entry.HolderID
	chain  *trust.Chain
	epochs []rules.Epoch
	// judged is the first entry that no recovery has judged.
	judged uint64
	ring   *keyring.Ring
	demand int
}

func newSuccession(id entry.HolderID, chain *trust.Chain) *succession {
	s := &succession{id: id, chain: chain, epochs: chain.Effects(), ring: keyring.New(id), demand: rules.DemandIn(new(entry.SetFields))}
	if recovery := history.LatestRecovery(chain, chain.Current().Number); recovery != nil {
		s.judged = recovery.Head.Size
	}
	return s
}

// powersAt returns them just before an entry, which is no earlier than any step so far.
func (s *succession) powersAt(index uint64) powers {
	s.ring.Open(s.epochs, index)
	return powers{s.ring.Holder(), s.demand}
}

func (s *succession) isOrder(step keyring.Step, then powers) bool {
	return then.LastResort && signers.Quorum(signers.EpochAt(s.chain, step.Index), step.Signers)
}

func (s *succession) isIrregular(step keyring.Step, then powers) bool {
	meta := &rules.Meta{Version: signers.EpochAt(s.chain, step.Index).Effect().Version}
	return !s.isOrder(step, then) && meta.CountsKeys() && rules.LacksDemandedKeys(then, step.Change.Op, step.Signers)
}

// follow leaves out a step that lacks the keys which the holder demanded, unless a recovery has let that stand.
func (s *succession) follow(step keyring.Step) {
	if s.ring.Open(s.epochs, step.Index); step.Index >= s.judged && s.isIrregular(step, s.powersAt(step.Index)) {
		return
	}
	if s.ring.Take(&step); s.ring.TakeFields(&step) && filter.BearsOnContacts(step.Change.Op) {
		s.demand = rules.DemandIn(step.Change.Op)
	}
}

// powersBefore follows the steps before an entry.
func (p *past) powersBefore(index uint64, id entry.HolderID, chain *trust.Chain) powers {
	s := newSuccession(id, chain)
	s.demand = rules.DemandIn(&entry.SetFields{Fields: p.imported})
	for _, step := range p.steps {
		if step.Index >= index {
			break
		}
		s.follow(step)
	}
	return s.powersAt(index - 1) // a recovery at that very entry is still to come
}

// thresholdThen returns a threshold at a member's place, given what its past makes it there and now, and what is listed now.
func thresholdThen(then, now, listed int) int {
	if then != now {
		return then
	}
	return max(then, listed)
}

// settle gives each listed member its contacts.
func (s *starter) settle(pasts map[entry.HolderID]*past, chain *trust.Chain) {
	for _, l := range s.listings {
		m, id := l.member, l.member.filter.Holder
		p := pasts[id]
		then, now := p.powersBefore(m.next, id, chain), p.powersBefore(math.MaxUint64, id, chain)
		if l.isFirst() {
			p.holdings.handTo(m, s.options.Drop)
		} else if l.isIndex() {
			p.holdings.handAllTo(m, s.options.Drop)
		}
		if l.known == nil || s.options.Relist {
			s.takeContacts(l, then, now)
		}
		m.filter.Contacts.BelieveDemand(thresholdThen(then.demand, now.demand, rules.DemandIn(&entry.SetFields{Fields: entry.NewFields(l.holder.Fields)})), m.next)
	}
}

// takeContacts counts the listed keys that the holder's past bears out, less those that have been
// written since the member's place. The filter follows that for itself.
func (s *starter) takeContacts(l listing, then, now powers) {
	m, p, holder, listed := l.member, l.from, l.holder, l.holder.Contacts
	holder.TransferThreshold = thresholdThen(then.TransferThreshold, now.TransferThreshold, holder.TransferThreshold)
	holder.ManageThreshold = thresholdThen(then.ManageThreshold, now.ManageThreshold, holder.ManageThreshold)
	contacts := filter.Listed(m.next, holder.TransferThreshold, holder.ManageThreshold, holder.LastResort && now.LastResort)
	// Keys that were edited or removed since such a run are as the past had them there.
	lacksKeys := l.lacksKeys()
	for _, contact := range then.Contacts {
		if lacksKeys && !now.Contact(contact.Key).Live {
			contacts.Believe(contact.Key, contact.Roles, contact.Range, m.next-1)
		}
	}
	holder.Contacts = nil
	for _, contact := range listed {
		believed := contact.Index < m.next || p.Next == 0 || l.known != nil && l.known.Keys[contact.Key].Counts
		proven := now.Contact(contact.Key)
		if earlier := then.Contact(contact.Key); lacksKeys && earlier.Live && !believed {
			contact.Roles, contact.Range, proven.Roles, proven.Range, believed = earlier.Roles, earlier.Range, earlier.Roles, earlier.Range, true
		}
		if both, shared := filter.Narrower(contact.Range, proven.Range); shared {
			contact.Roles, contact.Range = contact.Roles&proven.Roles, both
		} else {
			contact.Roles = 0
		}
		switch {
		case !proven.Live:
			s.options.Trouble(fmt.Errorf("the registry lists %s as a contact of holder %s, but the log does not show that enough of its keys or the trustees added it: "+
				"it does not count, and you should tell the registry", contact.Key, holder.ID.Short()))
		case believed:
			contacts.Believe(contact.Key, contact.Roles, contact.Range, min(contact.Index, m.next-1))
			holder.Contacts = append(holder.Contacts, contact)
		case contact.Index >= m.next:
			contacts.Expect(contact.Key)
		}
	}
	m.filter.Contacts = contacts
	if p.Next > 0 && !s.options.Relist {
		s.options.Trouble(fmt.Errorf("the position has no keys, or is of release 0.7.0 or earlier, so the watch counts those that the registry lists now, and dates from before entry %d", m.next))
	}
	s.options.Believes(&holder)
}
