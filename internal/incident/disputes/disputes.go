package disputes

import (
	"context"
	"fmt"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/leads"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// An Outcome is what becomes of one file.
type Outcome string

// The outcomes.
const (
	// Taken: it goes into the draft.
	Taken Outcome = "taken"
	// Held: it may be true, and goes into the draft only if a person accepts it.
	Held Outcome = "held"
	// Refused: it is no dispute, or the log disproves it.
	Refused Outcome = "refused"
)

// A File is one that was handed in.
type File struct {
	Name string
	// Dispute is nil if Err says why the file is none.
	Dispute *dispute.Dispute
	Err     error
	// Accepted says that a person has found it true by other means, so that it is not held back.
	Accepted bool
}

// A Statement is a file as the log bears it out.
type Statement struct {
	File    string          `json:"file"`
	Holder  *entry.HolderID `json:"holder,omitempty"`
	Name    string          `json:"name,omitempty"`
	Outcome Outcome         `json:"outcome"`
	// Reasons are why it is refused or held back. Cautions are what else the trustees should know.
	Reasons  []string `json:"reasons,omitempty"`
	Cautions []string `json:"cautions,omitempty"`
	// Signers are those that spoke for the holder before the first entry that it names.
	Signers []Signer `json:"signers,omitempty"`
	// Ruling is what it asks for, and Confirmed are the changes that it calls the holder's own.
	Ruling    rules.Ruling `json:"ruling,omitzero"`
	Confirmed []uint64     `json:"confirmed,omitempty"`
	// Note is the holder's own text.
	Note string `json:"note,omitempty"`

	dispute *dispute.Dispute
	digest  entry.Hash
	// named has the entries that it disowns by name.
	named map[uint64]bool
	// disowned has those of them that need the ruling in order to fall.
	disowned []ruling.Disowned
	// keysInQuestion are the keys that it calls stolen, and the holder's that signed the entries that it names.
	keysInQuestion []sig.PublicKey
	// discredited says that each of its signers is ruled stolen, signed a forgery or is removed.
	discredited bool
	// speakers are the Signers without those, unless it is discredited.
	speakers []Signer
	// suspect says that its holder may be the thief's own.
	suspect bool
	// opposed says that another file of its holder conflicts with it, if only one by a key that a thief may have removed.
	opposed    bool
	isAccepted bool
	// genuine has the confirmed changes by each of the holder's keys that signed them, if a person accepted the file.
	genuine map[sig.PublicKey][]uint64
}

func (st *Statement) refuse(format string, args ...any) {
	if st.Outcome != Refused {
		st.Outcome, st.Reasons = Refused, []string{fmt.Sprintf(format, args...)}
	}
}

func (st *Statement) hold(format string, args ...any) {
	st.Outcome, st.Reasons = Held, append(st.Reasons, fmt.Sprintf(format, args...))
}

func (st *Statement) caution(format string, args ...any) {
	st.Cautions = append(st.Cautions, fmt.Sprintf(format, args...))
}

// first is the earliest entry that it speaks of.
func (st *Statement) first() uint64 {
	first := st.firstDisowned()
	for _, e := range st.dispute.Mine {
		first = min(first, e.Index)
	}
	return first
}

func (st *Statement) firstDisowned() uint64 {
	first := uint64(math.MaxUint64)
	for _, e := range st.dispute.NotMine {
		first = min(first, e.Index)
	}
	for _, theft := range st.dispute.Stolen {
		first = min(first, theft.From)
	}
	return first
}

// Statements are those of some files, in the same order.
type Statements []*Statement

// With returns those that have one of some outcomes.
func (all Statements) With(outcomes ...Outcome) Statements {
	return slices.DeleteFunc(slices.Clone(all), func(st *Statement) bool { return !slices.Contains(outcomes, st.Outcome) })
}

// Confirmed returns the changes that the taken statements call their holders' own.
func (all Statements) Confirmed() map[leads.Confirmation]bool {
	confirmed := map[leads.Confirmation]bool{}
	for _, st := range all.With(Taken) {
		for _, index := range st.Confirmed {
			confirmed[leads.Confirmation{Holder: *st.Holder, Index: index}] = true
		}
	}
	return confirmed
}

// Weigh checks files against a case whose findings are unfolded. s is its legitimate state, and draft the ruling so far.
func Weigh(ctx context.Context, c explain.Case, s *state.State, log explain.Log, draft *ruling.Draft, files []File) (Statements, error) {
	if len(files) == 0 {
		return nil, nil
	}
	var all Statements
	var indexes []uint64
	stolen := map[sig.PublicKey]bool{}
	for _, file := range files {
		all = append(all, open(c, s, file))
	}
	for _, theft := range c.Ruling.Stolen {
		stolen[theft.Key] = true
		indexes = append(indexes, theft.Except...)
	}
	for _, st := range all.With(Taken) {
		for _, e := range slices.Concat(st.dispute.NotMine, st.dispute.Mine) {
			indexes = append(indexes, e.Index)
		}
		for _, theft := range st.dispute.Stolen {
			stolen[theft.Key] = true
		}
	}
	logged, err := c.ChangesAt(ctx, log, indexes)
	if err != nil {
		return nil, err
	}
	if err := findSigners(ctx, c, s, log, all.With(Taken)); err != nil {
		return nil, err
	}
	suspicion, err := leads.Suspect(ctx, c, s, log)
	if err != nil {
		return nil, err
	}
	e := &evidence{c: c, s: s, draft: draft, logged: logged, holdersOf: explain.HoldersOf(s, stolen), suspicion: suspicion, voided: map[uint64]bool{}, accepted: map[entry.HolderID]Statements{}}
	for _, void := range c.Ruling.Void {
		e.voided[void.Index] = true
	}
	for _, st := range all.With(Taken) {
		e.checkEntries(st)
	}
	for i, st := range all {
		if st.Outcome == Refused {
			continue
		}
		if st.indexClaims(); files[i].Accepted {
			e.accepted[*st.Holder] = append(e.accepted[*st.Holder], st)
		}
	}
	standing := all.With(Taken)
	for _, st := range standing {
		e.draftFrom(st)
		e.findKeysInQuestion(st)
	}
	if err := e.findStakes(ctx, log, standing); err != nil {
		return nil, err
	}
	for _, st := range standing {
		e.dropDiscredited(st)
		e.holdIfDoubtful(st)
		e.holdIfHarmful(st)
		e.addCautions(st)
	}
	e.findConflicts(standing)
	for i, st := range all {
		if st.Outcome != Refused && files[i].Accepted {
			st.Outcome, st.Reasons, st.Cautions = Taken, nil, slices.Concat(st.Reasons, st.Cautions)
			st.isAccepted, st.genuine = true, e.confirmedByKey(st)
		}
	}
	return all, nil
}

// open refuses a file that is not about this log.
func open(c explain.Case, s *state.State, file File) *Statement {
	st := &Statement{File: file.Name, Outcome: Taken, dispute: file.Dispute}
	if file.Err != nil {
		st.refuse("%v", file.Err)
		return st
	}
	st.Holder, st.Name, st.Note = &st.dispute.Holder, c.NameIn(s, st.dispute.Holder), st.dispute.Note
	st.digest = st.dispute.Digest()
	// An upkeep keeps the context, and every entry that a member can have seen.
	if epoch, err := c.Chain().EpochOf(st.dispute.Origin); err != nil {
		st.refuse("it is for %.120q, which is no epoch that the audit knows of this registry", st.dispute.Origin)
	} else if epoch.Context != c.Chain().Current().Context {
		st.refuse("it was made in epoch %d, before the latest recovery: ask for a new one", epoch.Number)
	}
	return st
}
