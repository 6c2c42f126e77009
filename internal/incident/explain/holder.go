package explain

import (
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/notices"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// Account is the answer about one holder.
type Account struct {
	Holder entry.HolderID `json:"holder"`
	Exists bool           `json:"exists"`
	Undone []Undone       `json:"undone"`
	// Stands is nil for a holder that does not exist.
	Stands *Estate `json:"stands,omitempty"`
	// LeftStanding are its changes that stand although a key ruled stolen approved them.
	LeftStanding []*findings.Change `json:"left_standing,omitempty"`
	// More is set if Undone was cut short.
	More bool `json:"more,omitempty"`
}

// Undone is a change, to which the holder was a party, that did not stand.
type Undone struct {
	*findings.Change
	Remedy Remedy `json:"remedy"`
	// Doubt is set if it may have rested on a false seal.
	Doubt *Doubt `json:"doubt,omitempty"`
}

// Remedy says what can be done about an undone change.
type Remedy string

// The remedies.
const (
	// SignAgain: it would be valid if signed afresh, after the holder's earlier such changes.
	SignAgain Remedy = "sign-again"
	// NeedsTitle: its signers had authority, but over numbers or a record that
	// are not theirs in the legitimate state.
	NeedsTitle Remedy = "needs-title"
	// NoRemedy: it was forged or voided, is already in effect, or relied on keys or a holder that are gone.
	NoRemedy Remedy = "none"
)

// holder explains what was undone for a holder. s is the legitimate state, which may lack
// the records, and whole gives it with them. Review must be unfolded.
func (c Case) holder(s *state.State, whole func() (*state.State, error), id entry.HolderID) (_ *Account, err error) {
	a := &Account{Holder: id}
	if _, a.Exists = s.Holder(id); a.Exists {
		a.Stands = c.estateOf(s, id)
	}
	var undone []*findings.Change
	undone, a.More = matching(c.Where, verdict.MaxListed, func(change *findings.Change) bool { return slices.Contains(change.Parties, id) }, c.Unwitnessed)
	t := &trial{Case: c, state: s, innocence: sync.OnceValue(func() *notices.Innocence { return c.innocence(s) })}
	if slices.ContainsFunc(undone, t.needsRecords) {
		t.state, err = whole()
		if err != nil {
			return nil, err
		}
	}
	for _, change := range undone {
		a.Undone = append(a.Undone, Undone{change, t.remedy(change), c.Doubt(change)})
	}
	for _, change := range c.LeftStanding() {
		if slices.Contains(change.Parties, id) {
			a.LeftStanding = append(a.LeftStanding, change)
		}
	}
	return a, nil
}

// LeftStanding returns the listed changes that stand although a key ruled stolen
// approved them. Review must be unfolded.
func (c Case) LeftStanding() (changes []*findings.Change) {
	for i := range c.Review {
		if c.Review[i].StolenApproval {
			changes = append(changes, &c.Review[i])
		}
	}
	return changes
}

// innocence judges as the members' notices will, so that the two agree.
func (c Case) innocence(s *state.State) *notices.Innocence {
	_ = c.Unfold() // findings that do not decode fail every other question too
	in := &notices.Innocence{State: s, Rulings: []rules.Ruling{c.Ruling}, Forgers: notices.Forgers(c.Findings)}
	if chain := c.chain(); chain != nil {
		for _, record := range chain.Records(1) {
			in.Rulings = append(in.Rulings, record.Ruling)
		}
	}
	return in
}

// A trial tries a holder's undone changes in order, as if signed afresh. Each that
// is valid stays in its state, since a record may need the allocation before it.
type trial struct {
	Case
	state     *state.State
	innocence func() *notices.Innocence
}

// signers returns who would sign the change again, or nil if nobody should.
func (t *trial) signers(change *findings.Change) []sig.PublicKey {
	// The registrar's keys of that time are gone after a recovery, so the present ones stand in.
	needsOtherKeys := change.Class == verdict.Voided && change.Forged == rules.None ||
		change.Class == verdict.Dependent && slices.Contains(change.Parties, entry.Pool)
	switch {
	case needsOtherKeys && t.isInnocent(change):
		return notices.ContactsOf(t.state, change.Parties)
	case change.Class == verdict.Dependent || change.Class == verdict.Unwitnessed:
		return change.Signers
	}
	return nil
}

func (t *trial) isInnocent(change *findings.Change) bool {
	parsed, err := entry.ParseChange(change.Unsigned)
	return err == nil && t.innocence().Covers(change.Index, change.Class, parsed.Op, change.Parties, change.Signers)
}

// needsRecords reports whether a change will be tried, and is to a record.
func (t *trial) needsRecords(change *findings.Change) bool {
	code := entry.CodeOf(change.Unsigned)
	return code >= entry.CodeCreateRecord && code <= entry.CodeDeleteRecord && t.signers(change) != nil
}

func (t *trial) remedy(change *findings.Change) Remedy {
	keys := t.signers(change)
	if keys == nil {
		return NoRemedy
	}
	parsed, err := entry.ParseChange(change.Unsigned)
	if err != nil {
		return NoRemedy
	}
	act := &rules.Act{
		Index: t.Head.Size, Context: t.state.Meta().Context, Stamp: entry.Stamp{Seen: t.Head.Size, Seq: change.Index + 1},
		Op: parsed.Op, Signers: keys,
	}
	if whole, ok := entry.Addresses(parsed.Op); ok && len(change.Skipped) > 0 {
		act.Barred = whole.Without(change.Skipped)
	}
	txn := t.state.Begin()
	switch out := rules.Apply(txn, act); {
	case out.Clean():
		t.state = txn.Commit()
		return SignAgain
	case out.Fault == rules.None:
		return NeedsTitle
	}
	return NoRemedy
}
