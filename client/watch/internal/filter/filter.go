// Package filter decides which of the log's entries a holder is shown, and which of those are flagged.
//
// It judges no change valid, since that takes the whole state. A stolen key signs validly in any
// case, so only the member can tell that a sale is not its own, and every sale is put to it.
//
// This package does no I/O and reads no clock. A Filter is a plain value that only moves
// forward, so one that is written down and read back goes on exactly as the first would have, once it has recalled its Writes.
package filter

import (
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A Filter is all that a watch knows of a holder, just before some entry.
type Filter struct {
	Holder entry.HolderID
	// Numbers only grow, so that stolen ones are followed as they are resold.
	Numbers Numbers
	// Sold are those of them that the holder's keys, or the trustees, last signed away.
	Sold     Sales
	Contacts Contacts
	Records  Records
	Writes   Writes
}

// Clone returns a filter with a future of its own.
func (f *Filter) Clone() *Filter {
	return &Filter{f.Holder, slices.Clone(f.Numbers), slices.Clone(f.Sold), f.Contacts.clone(), f.Records.clone(), f.Writes.clone()}
}

// Doubt is why a change is not shown to be the holder's own.
type Doubt string

// The doubts. A change with none is signed by enough keys that count.
const (
	UnknownKey       Doubt = "unknown-key"
	TooFewKeys       Doubt = "too-few-keys"
	StaleChange      Doubt = "stale-change"
	UnknownOperation Doubt = "unknown-operation"
	AnotherHolder    Doubt = "another-holder"
	// SoldNumbers is AnotherHolder, at numbers that are all in Sold.
	SoldNumbers Doubt = "sold-numbers"
)

// A Mark is what a filter says of a change.
type Mark struct {
	Change  *entry.Change
	Signers []sig.PublicKey
	Doubt   Doubt
	// Order says that a quorum of the trustees signed it, and that they are the holder's last resort.
	Order bool
	// Confirm is set on every order, and on any change that is not everyday work or may be an old one, whoever signed it.
	Confirm bool
	// Unsure says that Confirm is set only because Writes do not reach back to the change's stamp.
	Unsure bool
	// Uncounted says that it may have added a key or a power that the filter does not count.
	Uncounted bool

	// contacts are those after it, if it could alter them. The numbers that it moves
	// come to the holder, or leave with its authority, or leave without.
	contacts      *Contacts
	gains, forged []number.Range
	sales         []Sale
	// leaves is as in its step, and given are the assignments that an import adds to Records.Given.
	leaves entry.Stamp
	given  []number.Range
}

// Shown reports whether the entry is a change that the holder is shown.
func (m *Mark) Shown() bool { return m.Change != nil }

// An Entry is one of the log's, read once for any number of filters.
type Entry struct {
	Index uint64
	bytes []byte
	// Change is nil unless it is a well-formed one. Signers then returns the keys whose signatures hold.
	Change  *entry.Change
	Signers func() []sig.PublicKey
	parties []entry.HolderID
}

// Read parses an entry. Its signatures are checked only if some filter shows it.
func Read(index uint64, logged []byte) *Entry {
	e := &Entry{Index: index, bytes: logged}
	if change, err := entry.ParseChange(logged); err == nil {
		e.Change, e.parties = change, change.Parties()
		e.Signers = sync.OnceValue(func() []sig.PublicKey { return signers.Of(change) })
	}
	return e
}

// Look marks the next entry, and leaves the filter before it. It returns nil if the entry is nothing to the
// filter. epochs are those that have opened by then, of which Open has been given every recovery since the filter began.
func (f *Filter) Look(epochs []rules.Epoch, e *Entry) *Mark {
	if entry.TypeOf(e.bytes) == entry.TypeImport {
		gains, given, demand := imported(e.bytes, func(id entry.HolderID) bool { return id == f.Holder })
		m := &Mark{gains: gains, given: given}
		if f.Contacts.Since == 0 { // A list that was believed has the imported demand already.
			m.contacts = new(f.Contacts)
			m.contacts.Demand.Need = max(m.contacts.Demand.Need, demand)
		}
		return m
	}
	if e.Change == nil {
		return nil
	}
	if slices.Contains(e.parties, f.Holder) {
		return f.markNamed(epochs, e)
	}
	if doubt := f.touched(e.Change); doubt != "" {
		return &Mark{Change: e.Change, Signers: e.Signers(), Doubt: doubt}
	}
	return nil
}

// Pass moves the filter past the entry that it last looked at.
func (f *Filter) Pass(m *Mark) {
	if m.contacts != nil {
		f.Contacts = *m.contacts
	}
	for _, r := range m.gains {
		f.Numbers.Add(r)
		f.Sold.Remove(r)
	}
	for _, r := range m.forged {
		f.Numbers.Add(r)
	}
	for _, sale := range m.sales {
		f.Numbers.Add(sale.Range)
		f.Sold.Add(sale)
	}
	for _, r := range m.given {
		if f.Holder != entry.Pool && f.Numbers.Meets(r) {
			f.Records.give(r)
		}
	}
	if m.leaves != (entry.Stamp{}) {
		f.Records.take(f.Holder, m.Change.Op)
		f.Writes.take(m.Change.Op, m.leaves)
	}
}

// Watched returns the numbers at which other holders' changes are shown. Nearly all of
// the log is about numbers that the pool once allocated, so for the pool those are left out.
func (f *Filter) Watched() (watched []number.Range) {
	if f.Holder != entry.Pool {
		return f.Numbers
	}
	for _, r := range f.Numbers {
		watched = append(watched, f.Sold.Lacks(r)...)
	}
	return watched
}

// touched returns the doubt of a change that does not name the holder, or "" if it is not to be shown.
func (f *Filter) touched(change *entry.Change) Doubt {
	r, _ := entry.Addresses(change.Op)
	if !f.Numbers.Meets(r) {
		return ""
	}
	for _, unsold := range f.Sold.Lacks(r) {
		if f.Numbers.Meets(unsold) {
			return AnotherHolder
		}
	}
	if f.Holder == entry.Pool { // see Watched
		return ""
	}
	return SoldNumbers
}

func (f *Filter) markNamed(epochs []rules.Epoch, e *Entry) *Mark {
	change := e.Change
	m := &Mark{Change: change, Signers: e.Signers()}
	s, c := newStep(epochs, e.Index, change, m.Signers), &f.Contacts
	enrolment, isEnrolment := change.Op.(*entry.Enrol)
	if code := change.Op.Code(); BearsOnContacts(change.Op) || code == entry.CodeSetDetails || code == entry.CodeSetFields {
		c = new(c.clone())
		m.contacts = c
	}
	if isEnrolment {
		c.enrol(enrolment, m.Signers, s)
	}
	switch signed := c.authorize(change.Op, m.Signers); {
	case !signed && c.signing(m.Signers, 0) == 0:
		m.Doubt = UnknownKey
	case !signed, ownKeyring{f.Holder, c}.lacksDemandedKeys(change.Op, m.Signers, s):
		m.Doubt = TooFewKeys
	case !s.known:
		m.Doubt = UnknownOperation
	case !s.current:
		m.Doubt = StaleChange
	}
	m.Order = s.current && s.trustees && c.LastResort && !isEnrolment
	s.authorized = m.Order || m.Doubt == ""
	m.Uncounted = !c.take(f.Holder, change.Op, s) && s.authorized
	m.Confirm = m.Order || !f.Records.isEveryday(rules.AsApplied(change.Op, e.Index, epochs))
	if !m.Confirm && m.Doubt == "" {
		m.Confirm, m.Unsure = f.Writes.mayBeOld(change, e.Index)
	}
	m.leaves = s.leaves
	m.move(f.Holder, s)
	return m
}

// move notes the numbers that the change would move.
func (m *Mark) move(holder entry.HolderID, s *step) {
	r, moves := moved(m.Change.Op)
	transfer, _ := m.Change.Op.(*entry.Transfer)
	switch {
	case !moves:
	case transfer == nil || transfer.To == holder:
		m.gains = []number.Range{r}
	case s.authorized:
		m.sales = []Sale{{r, s.index}}
	default:
		m.forged = []number.Range{r}
	}
}

// moved returns the numbers that op would take from a holder or give to one.
func moved(op entry.Op) (number.Range, bool) {
	r, _ := entry.Addresses(op)
	return r, Moves(op)
}

// Moves reports whether op would change who holds some numbers.
func Moves(op entry.Op) bool {
	return op.Code() == entry.CodeTransfer || op.Code() == entry.CodeAddNumbers
}

// PartsThatStand returns those of the numbers that a change moves, given the verdict on it, or nil.
func PartsThatStand(r number.Range, v *verdict.Verdict) []number.Range {
	switch {
	case v == nil:
		return []number.Range{r}
	case v.Partly():
		return r.Without(v.Skipped)
	}
	return nil
}

// imported returns the holdings that a chunk of the import gives to some holders, and the highest demand that it gives any.
// given are its assignments, of any holder, whose status says that the registry gave them out.
func imported(logged []byte, wanted func(entry.HolderID) bool) (ranges, given []number.Range, demand int) {
	_, items, _ := entry.ParseImport(logged) // junk gives nothing
	for _, item := range items {
		if item.What == entry.ImportHolding && wanted(item.Holder) {
			ranges = append(ranges, item.Name.Range)
		}
		if item.What == entry.ImportRecord && givesStatus(item.Name, item.Fields) {
			given = append(given, item.Name.Range)
		}
		if item.What == entry.ImportHolder && wanted(item.Holder) {
			need, _ := demandIn(item.Fields)
			demand = max(demand, need)
		}
	}
	return ranges, given, demand
}

// Undo takes back a change that names the holder, and that a recovery has newly set aside. Give it those in order of index.
func (f *Filter) Undo(change *entry.Change, v *verdict.Verdict) {
	if BearsOnContacts(change.Op) {
		f.Contacts.undo(f.Holder, change.Op, v.Index)
	}
	r, moves := moved(change.Op)
	if !moves {
		return
	}
	f.Numbers.Add(r) // a sale may be from before the filter began
	if transfer, ok := change.Op.(*entry.Transfer); ok && transfer.From == f.Holder {
		skipped := v.Skipped
		if !v.Partly() {
			skipped = []number.Range{r}
		}
		for _, r := range skipped {
			f.Sold.Remove(r)
		}
	}
}

// Lose takes back entries that the filter may have followed, and that a recovery with this head gave up. Begin its Writes afresh too.
func (f *Filter) Lose(head uint64, lost func(index uint64) bool) {
	gone := func(index uint64) bool { return index >= head || lost(index) }
	f.Contacts.forget(gone)
	f.Contacts.rewind(head)
	f.Sold = slices.DeleteFunc(f.Sold, func(sale Sale) bool { return gone(sale.Index) })
}

// Open follows the last of epochs, after the Undo of all that it set aside. It returns the keys that counted, and were ruled stolen.
func (f *Filter) Open(epochs []rules.Epoch) (lost []sig.PublicKey) {
	c, epoch := &f.Contacts, &epochs[len(epochs)-1]
	for _, theft := range epoch.Ruling.Stolen {
		if c.Keys[theft.Key].Counts {
			lost = append(lost, theft.Key)
		}
		delete(c.Keys, theft.Key)
	}
	if f.Holder == entry.Pool && epoch.Pool != nil {
		c.setUp(epoch.Pool, epoch.Index, entry.Stamp{Seen: epoch.Index}, ruledStolen(epochs))
	}
	return lost
}
