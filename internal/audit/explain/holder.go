package explain

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// Account is the answer about one holder.
type Account struct {
	Holder entry.HolderID `json:"holder"`
	Exists bool           `json:"exists"`
	Undone []Undone       `json:"undone"`
	// More is set if Undone was cut short.
	More bool `json:"more,omitempty"`
}

// Undone is a change, to which the holder was a party, that did not stand.
type Undone struct {
	*audit.Change
	Remedy Remedy `json:"remedy"`
}

// Remedy says what can be done about an undone change.
type Remedy string

// The remedies.
const (
	// SignAgain: its own signers could sign it afresh, and it would be valid.
	SignAgain Remedy = "sign-again"
	// NeedsTitle: its signers had authority, but over numbers or a record that
	// are not theirs in the legitimate state.
	NeedsTitle Remedy = "needs-title"
	// NoRemedy: it was forged, voided, or is already in effect.
	NoRemedy Remedy = "none"
)

// Named returns the holders that text names, by ID, its first digits, or handle.
func (c Case) Named(s *state.State, text string) []entry.HolderID {
	found := s.HoldersByHandle(text)
	if id, err := entry.ParseHash(text); err == nil {
		if _, exists := s.Holder(id); exists {
			return []entry.HolderID{id}
		}
	}
	for id, h := range c.Holders {
		named := id.String() == text || id.Short() == text || h.Handle != "" && rules.FoldHandle(h.Handle) == rules.FoldHandle(text)
		if named && !slices.Contains(found, id) {
			found = append(found, id)
		}
	}
	slices.SortFunc(found, func(a, b entry.HolderID) int { return slices.Compare(a[:], b[:]) })
	return found
}

// Holder explains what was undone for a holder. s is the legitimate state.
func (c Case) Holder(s *state.State, id entry.HolderID) *Account {
	a := &Account{Holder: id}
	_, a.Exists = s.Holder(id)
	var undone []*audit.Change
	undone, a.More = matching(c.Where, verdict.MaxListed, func(change *audit.Change) bool { return slices.Contains(change.Parties, id) }, c.Unwitnessed)
	for _, change := range undone {
		a.Undone = append(a.Undone, Undone{change, c.remedy(s, change)})
	}
	return a
}

// remedy tries the change on the legitimate state, as if signed afresh.
func (c Case) remedy(s *state.State, change *audit.Change) Remedy {
	parsed, err := entry.ParseChange(change.Unsigned)
	if err != nil || change.Class != verdict.Dependent && change.Class != verdict.Unwitnessed {
		return NoRemedy
	}
	act := &rules.Act{
		Index: c.Head.Size, Context: s.Meta().Context, Stamp: entry.Stamp{Seen: c.Head.Size, Seq: 1},
		Op: parsed.Op, Signers: change.Signers,
	}
	if whole, ok := entry.Addresses(parsed.Op); ok && len(change.Skipped) > 0 {
		act.Barred = whole.Without(change.Skipped)
	}
	switch out := rules.Apply(s.Begin(), act); {
	case out.Clean():
		return SignAgain
	case out.Fault == rules.None:
		return NeedsTitle
	}
	return NoRemedy
}
