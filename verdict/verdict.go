// Package verdict explains the entries that a replay skipped, and commits to
// the explanations with the quarantine root. docs/spec/rules.md is the specification.
package verdict

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// Class is the ground on which an entry was skipped.
type Class uint8

// The classes. The values are part of the quarantine's format.
const (
	// Unauthorized is a root cause: nothing else that was skipped accounts for it.
	Unauthorized Class = 1
	// Superseded is a change that was replayed, or lost to a higher stamp.
	Superseded Class = 2
	// Voided is a root cause that a ruling names.
	Voided Class = 3
	// Dependent is a change that relied on a skipped one.
	Dependent Class = 4
	// Unwitnessed is a change in some copy but not in the head. It depends on
	// which copies an audit reads, so it is reported, but never in the quarantine root.
	Unwitnessed Class = 5
	// Inapplicable is a root cause that had the signatures it needed, and lacked something in the state.
	// Its signers may be intruders, or members whom a false seal misled. Before version 8 it was Unauthorized.
	Inapplicable Class = 6
)

var classNames = []string{"", "unauthorized", "superseded", "voided", "dependent", "unwitnessed", "inapplicable"}

func (c Class) String() string {
	if c == 0 || int(c) >= len(classNames) {
		return fmt.Sprintf("class %d", uint8(c))
	}
	return classNames[c]
}

// Unexplained is the class that a version of the rules gives a change with this fault, if no claim, ruling or stamp accounts for it.
func Unexplained(fault rules.Fault, version uint64) Class {
	if fault.LacksState() && version >= rules.PutVersion {
		return Inapplicable
	}
	return Unauthorized
}

// IsUnexplained reports whether c is Unauthorized or Inapplicable. No honest leader logs such a change, so either raises the alarm.
func (c Class) IsUnexplained() bool { return c == Unauthorized || c == Inapplicable }

// IsRootCause reports whether c is a class that Dependent verdicts lead back to, other than a mere repetition.
func (c Class) IsRootCause() bool { return c.IsUnexplained() || c == Voided }

// Reason is what a fault means in a verdict of this class.
func (c Class) Reason(fault rules.Fault) string {
	// The fault's own words would tell an innocent buyer that its signature was lacking.
	if c == Dependent && fault == rules.NoAuthority {
		return "one party's signers lose their authority"
	}
	return fault.Meaning()
}

// MarshalText writes the class's name.
func (c Class) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads a class's name.
func (c *Class) UnmarshalText(text []byte) error {
	i := slices.Index(classNames, string(text))
	if i < 1 {
		return fmt.Errorf("unknown class of verdict %.40q", text)
	}
	*c = Class(i)
	return nil
}

// Verdict is the judgment of one entry that was skipped, wholly or in part.
type Verdict struct {
	Index uint64 `json:"index"`
	// ID is the change's ID, or MalformedID of an entry that is not a change.
	ID    entry.ID    `json:"id"`
	Class Class       `json:"class"`
	Fault rules.Fault `json:"fault"`
	// Skipped is empty unless the change was partly applied. It is then the
	// addresses, as the fewest sorted ranges, where it was not.
	Skipped []number.Range `json:"skipped,omitempty"`
	// ReliedOn is the indexes, ascending, of the skipped changes that a
	// Dependent one relied on, up to MaxLinks.
	ReliedOn []uint64 `json:"relied_on,omitempty"`
}

// MaxLinks bounds a verdict's links and its root causes. Without it, n forgeries
// could be arranged to have n*n of either, and no recovery would fit in memory.
const MaxLinks = 64

// lowest sorts indexes, and returns a copy of the first MaxLinks distinct ones.
func lowest(indexes []uint64) []uint64 {
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	return slices.Clone(indexes[:min(len(indexes), MaxLinks)])
}

// MalformedID stands in for the ID of an entry that is not a well-formed change.
func MalformedID(b []byte) entry.ID { return entry.Sum("cadastre/malformed/v1\n", b) }

// IsJunk reports whether the entry is no change. Its bytes may parse all the same, as an operation that its epoch lacked.
func (v *Verdict) IsJunk() bool { return v.Fault == rules.Malformed }

// Partly reports whether some of the change was applied.
func (v *Verdict) Partly() bool { return len(v.Skipped) > 0 }

// Append appends the verdict's binary form.
func (v *Verdict) Append(b []byte) []byte {
	b = append(binary.AppendUvarint(b, v.Index), v.ID[:]...)
	b = binary.AppendUvarint(append(b, byte(v.Class), byte(v.Fault)), uint64(len(v.Skipped)))
	for _, r := range v.Skipped {
		b = r.Append(b)
	}
	b = binary.AppendUvarint(b, uint64(len(v.ReliedOn)))
	for _, index := range v.ReliedOn {
		b = binary.AppendUvarint(b, index)
	}
	return b
}

// List is verdicts in ascending order of index: the quarantine.
type List []Verdict

// Root is the RFC 6962 tree hash of the verdicts' binary forms.
func (l List) Root() entry.Hash {
	var edge merkle.Edge
	var b []byte
	for i := range l {
		b = l[i].Append(b[:0])
		edge.Append(merkle.Leaf(b))
	}
	return entry.Hash(edge.Root())
}

// Append appends a count and each verdict.
func (l List) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(l)))
	for i := range l {
		b = l[i].Append(b)
	}
	return b
}

// WriteTo writes what Append would.
func (l List) WriteTo(w io.Writer) (int64, error) {
	n, err := w.Write(l.Append(nil))
	return int64(n), err
}

// Cut returns the verdict that Append wrote at the start of b, and what follows
// it. It is for one's own bytes, and checks nothing.
func Cut(b []byte) (Verdict, []byte) {
	r := codec.NewReader(b)
	v := Verdict{Index: r.Uint(), ID: r.Hash(), Class: Class(r.Byte()), Fault: rules.Fault(r.Byte())}
	for range r.Count(9) {
		v.Skipped = append(v.Skipped, r.Range())
	}
	for range r.Count(1) {
		v.ReliedOn = append(v.ReliedOn, r.Uint())
	}
	return v, r.Rest()
}

// Find is the verdict on the entry at index, or nil if it was applied in full.
func (l List) Find(index uint64) *Verdict {
	i, ok := slices.BinarySearchFunc(l, index, func(v Verdict, index uint64) int { return cmp.Compare(v.Index, index) })
	if !ok {
		return nil
	}
	return &l[i]
}

// Causes maps the index of each Dependent verdict to its root causes: the
// verdicts of other classes that its links lead to, in ascending order, up to
// MaxLinks. Verdicts with the same causes may share a slice.
func (l List) Causes() map[uint64][]uint64 {
	causes := make(map[uint64][]uint64)
	for _, v := range l {
		if all := v.Causes(func(link uint64) []uint64 { return causes[link] }); all != nil {
			causes[v.Index] = all
		}
	}
	return causes
}

// Causes returns the verdict's root causes, given those of each earlier verdict.
func (v *Verdict) Causes(of func(index uint64) []uint64) (all []uint64) {
	for _, link := range v.ReliedOn {
		roots := of(link)
		if roots == nil {
			roots = []uint64{link}
		}
		if all == nil {
			all = roots
		} else {
			all = lowest(slices.Concat(all, roots))
		}
	}
	return all
}

// Caveat is what to add wherever the verdict is shown without the findings of its audit. It is empty, or begins with a semicolon.
// A verdict depends on no seal, so the class alone would accuse a member whom the replicas showed a false state.
func (v *Verdict) Caveat() string {
	if v.Class == Unauthorized && v.Fault.LacksState() {
		return "; in doubt, and no forgery, if a false seal came before it"
	}
	return ""
}

// Grounds names the verdict's class, its fault if that says more, and any Caveat.
func (v *Verdict) Grounds() string {
	if v.Class.String() == v.Fault.String() {
		return v.Class.String()
	}
	return v.Class.String() + ", " + v.Fault.String() + v.Caveat()
}
