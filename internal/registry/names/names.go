// Package names says what a typed name can mean: an entry, a change, a holder or numbers.
//
// Members choose their handles, and an intruder can log any text as one. So a text can have several
// readings, and no order among them is safe. A command that acts takes [Directory.One], and refuses
// unless there is exactly one. A command that shows takes [Directory.Readings], and tells of the rest.
package names

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// These begin a name that is to be read in one way only, as "holder:" does.
const (
	EntryPrefix  = "entry:"
	ChangePrefix = "change:"
)

// FewestDigits of a change's ID, or of a key, are taken for its start.
const FewestDigits = 8

// shortDigits is the length of entry.Hash.Short.
const shortDigits = 16

// A Kind is a set of kinds of thing that a name can stand for.
type Kind uint8

// The kinds.
const (
	Entry Kind = 1 << iota
	Change
	Holder
	Numbers

	Any = Entry | Change | Holder | Numbers
)

// A Reading is one thing that a name can mean.
type Reading struct {
	Kind  Kind
	Index uint64
	// Digits are the first of a change's ID. For a Holder, they are the first of an identity that the directory cannot search for.
	Digits string
	Holder entry.HolderID
	// ByHandle is set if the name is the holder's handle, and not its identity.
	ByHandle bool
	Range    number.Range
}

// Spelling is a name that has this reading alone. It is "" for a holder that is known only by its Digits.
func (r Reading) Spelling() string {
	switch {
	case r.Kind == Entry:
		return EntryPrefix + strconv.FormatUint(r.Index, 10)
	case r.Kind == Change:
		return ChangePrefix + r.Digits
	case r.Kind == Numbers:
		return r.Range.String()
	case r.Digits != "":
		return ""
	}
	return "holder:" + r.Holder.String()
}

// String is the spelling, and what it means.
func (r Reading) String() string {
	switch {
	case r.Kind == Entry:
		return r.Spelling() + ", the entry with that index"
	case r.Kind == Change:
		return r.Spelling() + ", the change whose ID begins so"
	case r.Kind == Numbers:
		return r.Spelling() + ", the numbers"
	case r.Digits != "":
		return "the holder whose identity begins so: give its handle, or all its 64 digits, which `cadastre lookup` of its numbers shows"
	case r.ByHandle:
		return r.Spelling() + ", a holder that has it as its handle"
	}
	return r.Spelling() + ", the holder with that identity"
}

// A Directory is what a command can learn of names. A nil function finds nothing, but for Identities.
type Directory struct {
	// Handles returns the holders that have a handle.
	Handles func(handle string) []entry.HolderID
	// Identities returns the holders whose identity begins with these digits, in lower case. It is nil for a
	// client, which can prove only a whole identity absent. Short digits may then be anybody's.
	Identities func(digits string) []entry.HolderID
	HasEntry   func(index uint64) bool
	HasChange  func(digits string) bool
}

// In is the directory of a state's holders, and of others, such as those that a recovery undoes, with their handles.
func In(s *state.State, others map[entry.HolderID]string) Directory {
	return Directory{
		Handles: func(handle string) []entry.HolderID {
			found := s.HoldersByHandle(handle)
			for id, has := range others {
				if has != "" && rules.FoldHandle(has) == rules.FoldHandle(handle) {
					found = append(found, id)
				}
			}
			return found
		},
		Identities: func(digits string) (found []entry.HolderID) {
			if id, err := entry.ParseHash(digits); err == nil {
				_, exists := s.Holder(id)
				if _, existed := others[id]; exists || existed {
					found = append(found, id)
				}
				return found
			}
			for id := range s.Holders() {
				if id.Short() == digits {
					found = append(found, id)
				}
			}
			for id := range others {
				if id.Short() == digits {
					found = append(found, id)
				}
			}
			return found
		},
	}
}

// Readings returns all that text can mean among these kinds: entries first, then changes, holders and numbers.
func (d Directory) Readings(text string, kinds Kind) (readings []Reading) {
	text, only := cutPrefix(strings.TrimSpace(text))
	kinds &= only
	// No command prints an index with a leading zero, but an ID can have one.
	if index, err := strconv.ParseUint(text, 10, 64); kinds&Entry != 0 && err == nil && (text[0] != '0' || len(text) < FewestDigits) &&
		d.HasEntry != nil && d.HasEntry(index) {
		readings = append(readings, Reading{Kind: Entry, Index: index})
	}
	if digits := strings.ToLower(text); kinds&Change != 0 && AreDigits(digits) && d.HasChange != nil && d.HasChange(digits) {
		readings = append(readings, Reading{Kind: Change, Digits: digits})
	}
	if kinds&Holder != 0 {
		readings = append(readings, d.holders(text)...)
	}
	// Zeros would make an AS number of any digits, and of the pool's identity.
	if r, err := number.ParseQuery(text); kinds&Numbers != 0 && err == nil && (len(text) < shortDigits || !AreDigits(text)) {
		readings = append(readings, Reading{Kind: Numbers, Range: r})
		// A socket that takes both families reports an IPv4 client in this form (RFC 4291, 2.5.5.2).
		if address, err := netip.ParseAddr(strings.Trim(text, "[]")); err == nil && address.Is4In6() {
			readings = append(readings, Reading{Kind: Numbers, Range: number.FromAddr(address.Unmap())})
		}
	}
	return readings
}

func cutPrefix(text string) (string, Kind) {
	if name := state.HolderName(text); name != text {
		return strings.TrimSpace(name), Holder
	}
	if index, ok := strings.CutPrefix(text, EntryPrefix); ok {
		return index, Entry
	}
	if digits, ok := strings.CutPrefix(text, ChangePrefix); ok {
		return digits, Change
	}
	return text, Any
}

// holders never reads the pool's name or a whole identity as a handle, so each holder has a spelling that no squatter can take.
func (d Directory) holders(text string) (readings []Reading) {
	if rules.NamesThePool(text) {
		return []Reading{{Kind: Holder, Holder: entry.Pool}}
	}
	add := func(ids []entry.HolderID, byHandle bool) {
		slices.SortFunc(ids, func(a, b entry.HolderID) int { return bytes.Compare(a[:], b[:]) })
		for _, id := range ids {
			if !slices.ContainsFunc(readings, func(r Reading) bool { return r.Digits == "" && r.Holder == id }) {
				readings = append(readings, Reading{Kind: Holder, Holder: id, ByHandle: byHandle})
			}
		}
	}
	digits := strings.ToLower(text)
	id, notWhole := entry.ParseHash(digits)
	switch {
	case notWhole != nil && !IsShort(digits):
	case d.Identities != nil:
		add(d.Identities(digits), false)
	case notWhole == nil:
		add([]entry.HolderID{id}, false)
	default:
		readings = append(readings, Reading{Kind: Holder, Digits: digits})
	}
	if notWhole != nil && text != "" && d.Handles != nil {
		add(d.Handles(text), true)
	}
	return readings
}

// ErrNone is why One refuses a name that has no reading.
var ErrNone = errors.New("nothing has the name")

// An AmbiguousError is why One refuses a name that has, or may have, several readings.
type AmbiguousError struct {
	Text     string
	Readings []Reading
}

func (e *AmbiguousError) Error() string {
	if len(e.Readings) == 1 {
		return fmt.Sprintf("%.80q is too short to prove %s", e.Text, e.Readings[0])
	}
	var b strings.Builder
	fmt.Fprintf(&b, "%.80q can mean %d things, so write the one that you mean:", e.Text, len(e.Readings))
	for _, r := range e.Readings {
		fmt.Fprintf(&b, "\n  %s", r)
	}
	return b.String()
}

// One returns what text means among these kinds, unless that is in any doubt.
func (d Directory) One(text string, kinds Kind) (Reading, error) {
	switch readings := d.Readings(text, kinds); {
	case len(readings) == 0:
		return Reading{}, fmt.Errorf("%w %.80q", ErrNone, text)
	case len(readings) > 1 || readings[0].Spelling() == "":
		return Reading{}, &AmbiguousError{state.HolderName(text), readings}
	default:
		return readings[0], nil
	}
}

// Fits reports whether text can mean the holder with this identity and handle.
func Fits(text string, id entry.HolderID, handle string) bool {
	d := In(state.Empty(), map[entry.HolderID]string{id: handle})
	return slices.ContainsFunc(d.Readings(text, Holder), func(r Reading) bool { return r.Holder == id })
}

// AreDigits reports whether text is enough hexadecimal digits to begin an ID or a key.
func AreDigits(text string) bool {
	return len(text) >= FewestDigits && strings.Trim(strings.ToLower(text), "0123456789abcdef") == ""
}

// IsShort reports whether text has the form in which the commands abbreviate an identity.
func IsShort(text string) bool { return len(text) == shortDigits && AreDigits(text) }

// Answered returns the holders that an answer gives for a name.
func Answered(a *state.Answer) []entry.HolderID {
	if a.Holder != nil {
		return []entry.HolderID{a.Holder.ID}
	}
	return slices.Clone(a.Ambiguous)
}
