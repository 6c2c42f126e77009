package filter

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Contacts are the keys that count as the holder's own.
//
// The rules cannot be run on a part of the state, so the list errs on one side: whatever any
// logged change could take away is taken away, and a change adds only if the rules are sure to
// take it. A key that counts is therefore a true contact, with at least those roles and that range, and a
// threshold is at least the true one. An error can only flag more. There is one exception: the
// trustees' binding of keys for several holders counts, though it may fail for another's sake.
type Contacts struct {
	Keys             map[sig.PublicKey]Contact
	Transfer, Manage Threshold
	// Demand is the holder's routing threshold. Its Need is 0 in a list from a release up to 0.10.0.
	Demand     Threshold
	LastResort bool
	// Since is the first entry that the list has followed, or 0 if it has followed the whole log.
	Since uint64
	// Enrolled is set once the holder's enrolment has been followed, so that a copy of it does nothing.
	Enrolled bool
	// Floor is the floor of every key that is not in Keys.
	Floor entry.Stamp
}

// A Contact is a key that counts, or once did.
type Contact struct {
	Counts bool
	Roles  entry.Roles
	// Range, unless zero, is all that it may edit.
	Range number.Range
	// Added is the entry that made it count. Dropped is the one entry since that removed
	// it, and is 0 if the key would not count even without that entry.
	Added, Dropped uint64
	// Floor is at least the stamp of every change to the key. One that adds must have a higher stamp.
	Floor entry.Stamp
}

// A Threshold is how many contacts must sign for a role.
type Threshold struct {
	Need int
	// Lowered is the entry that last lowered it, or 0.
	Lowered uint64
	Floor   entry.Stamp
}

// set follows a change to the threshold, and reports whether that now counts.
func (t *Threshold) set(need int, s *step) bool {
	if need < t.Need && s.applies(t.Floor) {
		t.Need, t.Lowered = need, s.index
	}
	t.Need, t.Floor = max(t.Need, need), t.Floor.Max(s.leaves)
	return t.Need == need
}

// unknown is a threshold that no signers meet.
const unknown = math.MaxUint8

// Listed returns a list that is believed as of an entry, and has no keys yet.
func Listed(since uint64, transfer, manage int, lastResort bool) Contacts {
	floor := highestAt(since - 1)
	return Contacts{
		Keys: map[sig.PublicKey]Contact{}, Since: since, Floor: floor, LastResort: lastResort,
		Transfer: Threshold{Need: max(transfer, 1), Floor: floor}, Manage: Threshold{Need: max(manage, 1), Floor: floor},
	}
}

// Unborn returns the list before the log's first entry. It is an imported holder's, until an enrolment replaces it.
func Unborn() Contacts {
	return Contacts{Keys: map[sig.PublicKey]Contact{}, LastResort: true, Transfer: Threshold{Need: 1}, Manage: Threshold{Need: 1}, Demand: Threshold{Need: 1}}
}

func (c *Contacts) clone() Contacts {
	clone := *c
	clone.Keys = maps.Clone(c.Keys)
	return clone
}

// Believe makes a key count, on the word of a list in which it was last written by an entry.
func (c *Contacts) Believe(key sig.PublicKey, roles entry.Roles, limit number.Range, written uint64) {
	c.Keys[key] = Contact{Counts: true, Roles: roles, Range: limit, Added: written, Floor: c.Floor}
}

// Narrower returns the limit of a key that may have either of two, of which a zero one is none. It reports false if they share no number.
func Narrower(a, b number.Range) (number.Range, bool) {
	if a.IsZero() || b.IsZero() {
		return cmp.Or(a, b), true
	}
	return a.Intersect(b)
}

// Expect notes a key that a believed list dates from after Since. It counts once an authorized change adds it,
// even one that was signed before Since, for the list bears out that this is no copy of an addition since undone.
func (c *Contacts) Expect(key sig.PublicKey) { c.Keys[key] = Contact{} }

// highestAt is the highest stamp that a change at an entry can leave. An order leaves it.
func highestAt(index uint64) entry.Stamp { return entry.Stamp{Seen: index, Seq: math.MaxUint64} }

func (c *Contacts) threshold(role entry.Roles) *Threshold {
	if role == entry.RoleTransfer {
		return &c.Transfer
	}
	return &c.Manage
}

// signing counts the signers that count, and have all of some roles.
func (c *Contacts) signing(signers []sig.PublicKey, roles entry.Roles) (n int) {
	for _, key := range signers {
		if contact := c.Keys[key]; contact.Counts && contact.Roles&roles == roles {
			n++
		}
	}
	return n
}

// authorize reports whether the signers that count have the authority that the rules ask of the holder for op.
func (c *Contacts) authorize(op entry.Op, signers []sig.PublicKey) bool {
	counted := func(key sig.PublicKey) (entry.Roles, bool) {
		contact := c.Keys[key]
		return contact.Roles.For(op, contact.Range), contact.Counts
	}
	return rules.Party{Transfer: c.Transfer.Need, Manage: c.Manage.Need, Contact: counted}.Authorizes(op, signers)
}

// enrol takes the holder's enrolment, if it is the first that holds. Its id is the holder's own, so nobody else can
// have chosen its keys. But one that was signed before the list began may be a copy, whose keys have been removed.
func (c *Contacts) enrol(op *entry.Enrol, signers []sig.PublicKey, s *step) {
	unexpected := func(contact entry.Contact) bool {
		_, known := c.Keys[contact.Key]
		return !known
	}
	if c.Enrolled || !s.current || s.stamp.Seen < c.Since && slices.ContainsFunc(op.Setup.Contacts, unexpected) {
		return
	}
	for _, contact := range c.Keys {
		if c.Since > 0 && contact != (Contact{}) { // the holder was there before
			return
		}
	}
	enrolled := Contacts{Since: c.Since, Enrolled: true, LastResort: op.LastResort}
	enrolled.Demand.Need, _ = demandSetBy(op)
	if enrolled.setUp(&op.Setup, s.index, s.stamp, s.stolen); enrolled.authorize(op, signers) {
		*c = enrolled
	}
}

// take follows a change that names the holder, and reports whether all that it adds now counts.
func (c *Contacts) take(holder entry.HolderID, op entry.Op, s *step) (counted bool) {
	switch op := op.(type) {
	case *entry.AddContact:
		// What a put-contact keeps is not counted, since a recovery may yet undo whatever gave it.
		return c.add(op.Contact.Key, op.Contact.Roles, op.Range, c.floorOf(op.Contact.Key), s)
	case *entry.RemoveContact:
		c.edit(op.Key, s, func(contact *Contact) { contact.drop(s.index) })
	case *entry.SetRole:
		return c.setRole(op, s)
	case *entry.SetDetails:
		if s.trustees || !s.ranked { // only then can it outrank a change to the contact
			c.edit(op.Key, s, func(*Contact) {})
		}
	case *entry.SetThreshold:
		return c.threshold(op.Role).set(max(int(op.Need), 1), s)
	case *entry.SetFields:
		if need, named := demandSetBy(op); named {
			return c.Demand.set(need, s)
		}
		// The rules skip a whole change that is stale for any field which it names, or older than the removal of any.
		c.Demand.Floor = c.Demand.Floor.Max(s.leaves)
	case *entry.BindKeys:
		return c.bind(holder, op.Bindings, s)
	}
	return true
}

func (c *Contacts) floorOf(key sig.PublicKey) entry.Stamp {
	if contact, known := c.Keys[key]; known {
		return contact.Floor
	}
	return c.Floor
}

// edit raises a key's floor, and changes its contact if it has one. A stranger gets
// none, so that forgeries cannot make the list grow.
func (c *Contacts) edit(key sig.PublicKey, s *step, change func(*Contact)) {
	contact, known := c.Keys[key]
	if !known {
		c.Floor = c.Floor.Max(s.leaves)
		return
	}
	change(&contact)
	contact.Floor = contact.Floor.Max(s.leaves)
	c.Keys[key] = contact
}

func (contact *Contact) drop(index uint64) {
	if !contact.Counts {
		index = 0
	}
	contact.Counts, contact.Dropped = false, index
}

func (c *Contacts) add(key sig.PublicKey, roles entry.Roles, limit number.Range, floor entry.Stamp, s *step) (counted bool) {
	if s.applies(floor) && !s.stolen(key) {
		c.Keys[key] = Contact{Counts: true, Roles: roles, Range: limit, Added: s.index, Floor: s.leaves}
		return true
	}
	c.edit(key, s, func(contact *Contact) { // it would replace the contact
		contact.Roles &= roles
		if both, shared := Narrower(contact.Range, limit); shared {
			contact.Range = both
		} else {
			contact.Roles = 0
		}
	})
	is := c.Keys[key]
	return is.Counts && is.Roles == roles && is.Range == limit
}

func (c *Contacts) setRole(op *entry.SetRole, s *step) (counted bool) {
	c.edit(op.Key, s, func(contact *Contact) {
		if !op.Grant {
			contact.Roles &^= op.Role
		} else if contact.Counts && contact.Range.IsZero() && s.applies(contact.Floor) {
			contact.Roles |= op.Role
		}
	})
	return !op.Grant || c.signing([]sig.PublicKey{op.Key}, op.Role) > 0
}

func (c *Contacts) bind(holder entry.HolderID, bindings []entry.Binding, s *step) (counted bool) {
	// The rules judge every binding on the state before the change, and fail them all together.
	floors, replaces := map[sig.PublicKey]entry.Stamp{}, false
	for _, b := range bindings {
		switch {
		case b.Holder != holder:
		case b.Replaces():
			replaces = true
		default:
			floors[b.Key] = c.floorOf(b.Key)
		}
	}
	if replaces {
		c.Floor = c.Floor.Max(s.leaves)
		for key := range maps.Clone(c.Keys) {
			c.edit(key, s, func(contact *Contact) { contact.drop(s.index) })
		}
	}
	counted = true
	for key, floor := range floors {
		counted = c.add(key, entry.AllRoles, number.Range{}, floor, s) && counted
	}
	return counted
}

// setUp replaces the list with an enrolment's, or with the pool's in an epoch's record.
func (c *Contacts) setUp(setup *entry.Setup, index uint64, floor entry.Stamp, stolen func(sig.PublicKey) bool) {
	c.Keys, c.Floor = map[sig.PublicKey]Contact{}, floor
	c.Transfer = Threshold{Need: max(int(setup.TransferThreshold), 1), Floor: floor}
	c.Manage = Threshold{Need: max(int(setup.ManageThreshold), 1), Floor: floor}
	for _, contact := range setup.Contacts {
		if !stolen(contact.Key) {
			c.Believe(contact.Key, contact.Roles, number.Range{}, index)
		}
	}
}

// undo takes back a change that a recovery has set aside.
func (c *Contacts) undo(holder entry.HolderID, op entry.Op, index uint64) {
	// What the list has from before Since, it has on the registry's word, which may rest on that change.
	believed := index < c.Since
	unadd := func(key sig.PublicKey) {
		if contact, known := c.Keys[key]; known && believed && contact.Added < c.Since {
			contact.Counts, contact.Dropped = false, 0
			c.Keys[key] = contact
		}
	}
	switch op := op.(type) {
	case *entry.Enrol: // its id is the holder's own, so nobody else can have chosen its keys
		return
	case *entry.AddContact:
		unadd(op.Contact.Key)
	case *entry.BindKeys:
		for _, b := range op.Bindings {
			if b.Holder == holder {
				unadd(b.Key)
			}
		}
	case *entry.SetRole:
		if op.Grant {
			c.edit(op.Key, new(step), func(contact *Contact) { contact.Roles &^= op.Role })
		}
	case *entry.SetThreshold:
		if t := c.threshold(op.Role); believed && t.Lowered == 0 {
			t.Need = unknown
		}
	case *entry.SetFields:
		if believed && c.Demand.Lowered == 0 {
			c.Demand.Need = unknown
		}
	}
	if !believed {
		c.forget(func(at uint64) bool { return at == index })
	}
}

// forget takes back what the list did at some entries.
func (c *Contacts) forget(gone func(index uint64) bool) {
	for key, contact := range c.Keys {
		if contact.Added != 0 && gone(contact.Added) {
			contact.Counts, contact.Dropped = false, 0
		} else if contact.Dropped != 0 && gone(contact.Dropped) {
			contact.Counts, contact.Dropped = true, 0
		}
		c.Keys[key] = contact
	}
	for _, t := range []*Threshold{&c.Transfer, &c.Manage, &c.Demand} {
		if t.Lowered != 0 && gone(t.Lowered) {
			t.Need = unknown
		}
	}
}

// rewind makes the list one of no later entry than head. Floors from a branch that was given up would outrank honest changes.
func (c *Contacts) rewind(head uint64) {
	c.Since = min(c.Since, head)
	lowerTo(head, &c.Floor, &c.Transfer.Floor, &c.Manage.Floor, &c.Demand.Floor)
	for key, contact := range c.Keys {
		lowerTo(head, &contact.Floor)
		c.Keys[key] = contact
	}
}

func lowerTo(head uint64, floors ...*entry.Stamp) {
	for _, floor := range floors {
		if floor.Seen >= head {
			*floor = entry.Stamp{Seen: head}
		}
	}
}
