package rules

import (
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Fault is the condition of validity that an entry failed. The values are part
// of the quarantine's format.
type Fault uint8

// The faults.
const (
	None         Fault = 0
	Malformed    Fault = 1
	Unsigned     Fault = 2
	WrongContext Fault = 3
	FutureStamp  Fault = 4
	Expired      Fault = 5
	NoAuthority  Fault = 6
	StolenKey    Fault = 7
	Withdrawn    Fault = 8
	Superseded   Fault = 9
	NoContact    Fault = 10
	NotHeld      Fault = 11
	NoRecord     Fault = 12
	Voided       Fault = 13
	LimitedKey   Fault = 14
)

var faults = [...]struct{ name, meaning string }{
	None:         {"none", "it is valid"},
	Malformed:    {"malformed", "it is not a well-formed change, a seal, or an entry that the trustees signed"},
	Unsigned:     {"unsigned", "it has no valid signature"},
	WrongContext: {"wrong-context", "it was signed for another registry, or before the latest recovery"},
	FutureStamp:  {"future-stamp", "its stamp names a log size beyond its own place"},
	Expired:      {"expired", "its stamp is too old for a record change"},
	NoAuthority:  {"no-authority", "too few of the holder's contacts signed it"},
	StolenKey:    {"stolen-key", "it would make a contact of a key that was ruled stolen"},
	Withdrawn:    {"withdrawn", "one of its parties withdrew it"},
	Superseded:   {"superseded", "what it writes was already written, by it or by a later change"},
	NoContact:    {"no-contact", "the holder has no such contact"},
	NotHeld:      {"not-held", "the holder does not hold the numbers"},
	NoRecord:     {"no-record", "the record does not exist there"},
	Voided:       {"voided", "a ruling of the trustees voids it, or a signature that it needs"},
	LimitedKey:   {"limited-key", "the contact is limited to a range, so it takes no grant, and must be added again"},
}

// Known reports whether f is one of the faults above.
func (f Fault) Known() bool { return int(f) < len(faults) }

// LacksState reports whether a change with this fault had authority, and failed only for want of something that a seal can show.
func (f Fault) LacksState() bool {
	return f == NotHeld || f == NoRecord || f == NoContact || f == LimitedKey
}

func (f Fault) String() string {
	if !f.Known() {
		return fmt.Sprintf("fault %d", uint8(f))
	}
	return faults[f].name
}

// Meaning says in plain words what is wrong with a change that has this fault.
func (f Fault) Meaning() string {
	if !f.Known() {
		return f.String()
	}
	return faults[f].meaning
}

// MarshalText writes the fault's name.
func (f Fault) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText reads a fault's name.
func (f *Fault) UnmarshalText(text []byte) error {
	for i, fault := range faults {
		if fault.name == string(text) {
			*f = Fault(i)
			return nil
		}
	}
	return fmt.Errorf("unknown fault %.40q", text)
}

// Outcome is what a change did and failed to do.
type Outcome struct {
	// Effect is set if any of the change was applied.
	Effect bool
	// Order is set if the trustees acted for a holder.
	Order bool
	// Fault is why the change failed as a whole.
	Fault Fault
	// Shortfalls are the parties behind the fault NoAuthority.
	Shortfalls []Shortfall
	// Misses are the addresses, ascending, where an authorized change failed.
	Misses []Miss
	// Moved are the addresses, ascending, that a transfer or addition moved.
	Moved []number.Range
	// LackedPages are the hashes behind a set change's fault NoRecord.
	LackedPages []entry.Hash
}

// Miss is a run of addresses that failed for one reason.
type Miss struct {
	Range number.Range
	Fault Fault
}

// Shortfall is a party whose contacts did not sign enough.
type Shortfall struct {
	Holder entry.HolderID
	// Role is none where only an order will do.
	Role entry.Roles
	// Absent is set if there is no such holder.
	Absent     bool
	Have, Need int
	// Others are the signers, discounted or not, that lack the role.
	Others []sig.PublicKey
}

// Clean reports whether nothing failed.
func (o *Outcome) Clean() bool { return o.Fault == None && len(o.Misses) == 0 }

// Err describes the first failure, or is nil.
func (o *Outcome) Err() error {
	switch {
	case len(o.Shortfalls) > 0 && o.Shortfalls[0].Absent:
		return &Refusal{o.Fault.String(), fmt.Sprintf("there is no holder %s", o.Shortfalls[0].Holder)}
	case len(o.Shortfalls) > 0 && o.Shortfalls[0].Role == 0:
		return refuse(o.Fault.String(), "the trustees are not the last resort of %s", o.Shortfalls[0].Holder.Short())
	case len(o.Shortfalls) > 0:
		s := o.Shortfalls[0]
		return refuse(o.Fault.String(), "it needs %d signature(s) with the %s role of %s, and has %d", s.Need, s.Role, s.Holder.Short(), s.Have)
	case o.Fault != None:
		return &Refusal{o.Fault.String(), o.Fault.Meaning()}
	case len(o.Misses) > 0:
		return o.Misses[0].err()
	}
	return nil
}

func (m Miss) err() error { return refuse(m.Fault.String(), "at %s, %s", m.Range, m.Fault.Meaning()) }

func (o *Outcome) miss(r number.Range, fault Fault) {
	if n := len(o.Misses) - 1; n >= 0 && o.Misses[n].Fault == fault && o.Misses[n].Range.Abuts(r) {
		o.Misses[n].Range.Last = r.Last
		return
	}
	o.Misses = append(o.Misses, Miss{r, fault})
}

// Refusal is why a change is not valid, or not admitted.
type Refusal struct {
	// Code is a Fault's name or one of the admission codes.
	Code   string
	Reason string
}

func (r *Refusal) Error() string { return r.Reason }

func refuse(code, format string, args ...any) error {
	return &Refusal{code, fmt.Sprintf(format, args...)}
}
