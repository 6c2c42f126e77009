// Package rules decides what a log entry does to the registry. docs/spec/rules.md
// is the specification.
//
// Validity (Apply) is one deterministic function of the prior state, run by
// the leader, the followers and the audit alike. It is as lax as safety
// allows, because every condition is a way for an innocent change to depend on
// a forged one. Admission (Admit) is stricter, and only a live leader runs it.
//
// The state has four layers: holders, holdings, records and AS sets. An operation
// reads only its own layer and the first two, so a replay can run those in
// order (ApplyUpper), and the records (Editor) and sets (WriteSet) side by side.
package rules

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Version is the newest version of the rules. Version 2 changed only how a skipped
// change is explained. Versions 3 to 8 changed validity, which therefore follows
// the version in the state's Meta.
const Version = 8

// PutVersion is the first version of the rules with put-contact, and so with keys that are limited to a range.
const PutVersion = 8

// Knows reports whether a version of the rules has an operation. If not, an entry with its code is no change, but malformed.
func Knows(version uint64, code entry.Code) bool {
	return code != entry.CodePutContact || version >= PutVersion
}

// An UnknownVersionError is a version of the rules that is newer than this program, which would misread or pass over its entries.
type UnknownVersionError uint64

func (e UnknownVersionError) Error() string {
	return fmt.Sprintf("the registry uses version %d of the rules, and this program knows up to version %d: upgrade it", uint64(e), Version)
}

// CheckVersion returns an UnknownVersionError, or nil.
func CheckVersion(version uint64) error {
	if version > Version {
		return UnknownVersionError(version)
	}
	return nil
}

// Outdated says what a registry risks by staying on a version of the rules, or returns "" for the newest.
func Outdated(version uint64) string {
	if version >= Version {
		return ""
	}
	risk := "roles of a contact that a forgery hid"
	if version < SetsVersion {
		risk = "a large AS set together with the unrelated addresses that hold its pages"
	}
	if version < MoveAsideVersion {
		risk = "members of an AS set that a forgery hid"
	}
	if version < MergeVersion {
		risk = "fields that a forgery hid, and no alarm is raised for a fact that lacks the registrar's key or a route that lacks a second key"
	}
	return fmt.Sprintf("version %d, under which a recovery can lose %s; adopt version %d with `cadastre operator upkeep --newest-rules`", version, risk, Version)
}

func (m *Meta) since4() bool { return m.Version >= 4 }
func (m *Meta) since5() bool { return m.Version >= 5 }
func (m *Meta) since7() bool { return m.Version >= 7 }
func (m *Meta) since8() bool { return m.Version >= 8 }

// Act is a change at its place in the log, after its signatures were checked.
type Act struct {
	Index   uint64
	ID      entry.ID
	Context entry.Hash
	Stamp   entry.Stamp
	Op      entry.Op
	// Signers are the distinct keys whose signatures hold, in the entry's order.
	Signers []sig.PublicKey

	// RanksSharedFrom is the function of that name for the log's epochs. Only the admission of an order reads it.
	RanksSharedFrom uint64

	// AsSeen is the submitter's unsigned wish that a transfer be refused if it DropsUnseen. Only admission reads it.
	AsSeen bool
	// NoAssignments is such a wish that a transfer be refused if its numbers have an assignment.
	NoAssignments bool
	// Overlooked is the leader's, and may be nil. Only admission reads it.
	Overlooked Overlooked
	// Logged returns the change at an earlier index, or nil if it is not at hand. Only admission
	// calls it. A planner, whose earlier writes are all its own, may leave it nil.
	Logged func(index uint64) *entry.Change

	// Only a replay sets the rest. Voided says that a ruling voids the change,
	// and Discounted are the keys that one took from Signers. Barred are the
	// sorted addresses at which an earlier recovery skipped it.
	Voided     bool
	Discounted []sig.PublicKey
	Barred     []number.Range
}

// NewAct places c, whose ID is id, at index. valid reports whether its i'th
// signature holds.
func NewAct(index uint64, id entry.ID, c *entry.Change, valid func(i int) bool) *Act {
	a := &Act{Index: index, ID: id, Context: c.Context, Stamp: c.Stamp, Op: c.Op}
	for i, s := range c.Signatures {
		if valid(i) {
			a.Signers = AddSigner(a.Signers, s.Key)
		}
	}
	return a
}

// AddSigner adds key to signers unless it is there.
func AddSigner(signers []sig.PublicKey, key sig.PublicKey) []sig.PublicKey {
	if slices.Contains(signers, key) {
		return signers
	}
	return append(signers, key)
}

var editors = sync.Pool{New: func() any { return new(Editor) }}

// Apply does whatever part of a is valid, and says what was not.
func Apply(s Store, a *Act) Outcome {
	if !Knows(s.Meta().Version, a.Op.Code()) {
		return Outcome{Fault: Malformed}
	}
	Prune(s, a.Index)
	if IsSetChange(s.Meta(), a.Op) {
		return WriteSet(upper{s}, s, a)
	}
	if op, ok := a.Op.(*entry.RecordOp); ok {
		out := writeRecord(s, a, op)
		if s.Meta().HasSets() {
			DropOrderedSets(s, a, &out)
		}
		return out
	}
	out := ApplyUpper(s, a)
	if op, ok := a.Op.(*entry.Transfer); ok && out.Effect {
		if s.Meta().HasSets() {
			DropSets(s, out.Moved, a.Index)
		}
		e := editors.Get().(*Editor)
		defer editors.Put(e)
		var names []entry.Name
		for name := range s.Records(op.Range) {
			if Drops(op, name.Kind) {
				names = append(names, name)
			}
		}
		for _, name := range names {
			old := s.Record(name)
			if rec := e.Drop(name, old, out.Moved, a.Index); !slices.Equal(rec, old) {
				s.PutRecord(name, rec)
			}
		}
	}
	return out
}

func writeRecord(s Store, a *Act, op *entry.RecordOp) Outcome {
	e := editors.Get().(*Editor)
	defer editors.Put(e)
	rec, out := e.Write(upper{s}, a, op, s.Record(op.Name))
	if out.Effect {
		s.PutRecord(op.Name, rec)
	}
	return out
}

// Prune drops the tombstones, and the rows of sets, that have expired by the change at index.
func Prune(s Store, index uint64) {
	var e Editor
	for _, name := range s.Expired(Period(index)) {
		s.PutRecord(name, e.Prune(name, s.Record(name), index))
	}
	if s.Meta().HasSets() {
		PruneSets(s, index)
	}
}

// Drops reports whether op removes records of this kind from what it moves.
func Drops(op *entry.Transfer, kind entry.Kind) bool {
	return kind == entry.KindHolding || !op.KeepAssignments
}

// ApplyUpper is Apply for the layers of holders and holdings. It touches no
// record: after a transfer, the caller drops records from Outcome.Moved.
func ApplyUpper(s Store, a *Act) Outcome {
	u := update{s: s, a: a, drafted: a.Stamp}
	if !Knows(s.Meta().Version, a.Op.Code()) {
		return Outcome{Fault: Malformed}
	}
	u.Fault = a.screen(s.Meta())
	if u.Fault != None {
		return u.Outcome
	}
	u.rank, u.a = rankOf(authorityOf(s), s, a)
	switch op := a.Op.(type) {
	case *entry.Enrol:
		u.enrol(op)
	case *entry.SetFields:
		u.setFields(op)
	case *entry.SetThreshold:
		u.setThreshold(op)
	case *entry.AddContact:
		u.addContact(op)
	case *entry.RemoveContact:
		u.removeContact(op)
	case *entry.SetRole:
		u.setRole(op)
	case *entry.SetDetails:
		u.setDetails(op)
	case *entry.BindKeys:
		u.bindKeys(op)
	case *entry.Erase:
		u.erase(op)
	case *entry.AddNumbers:
		u.addNumbers(op)
	case *entry.Transfer:
		u.transfer(op)
	case *entry.AddEvidence:
		u.addEvidence(op)
	case *entry.Withdraw:
		u.withdraw(op)
	default:
		panic("rules: ApplyUpper of " + a.Op.Code().String())
	}
	if u.Effect {
		u.rank.remember(s)
	}
	return u.Outcome
}

// update is one change to the upper layers in progress.
type update struct {
	s    Store
	a    *Act
	rank rank
	// drafted is the change's own stamp. Its rank may give a another.
	drafted entry.Stamp
	Outcome
}

func (u *update) writeOver(last Write) Write {
	return u.a.write(u.Order).Over(last, u.drafted, u.s.Meta())
}

// allowed checks the signatures for one of the change's parties.
func (u *update) allowed(id entry.HolderID) bool {
	return u.authorize(authorityOf(u.s), u.a, id, u.a.Op)
}

// require records fault unless ok, and returns ok.
func (u *update) require(ok bool, fault Fault) bool {
	if !ok {
		u.Fault = fault
	}
	return ok
}

// over requires the change's stamp to exceed stamp.
func (u *update) over(stamp entry.Stamp) bool { return u.require(stamp.Less(u.a.Stamp), Superseded) }

// mark puts m, unless an earlier copy of the change did.
func (u *update) mark(m Mark) {
	u.Effect = u.require(!u.s.Marked(m), Superseded)
	if u.Effect {
		u.s.PutMark(m)
	}
}

// screen makes the checks that every change shares.
func (a *Act) screen(meta *Meta) Fault {
	switch {
	case a.Voided || len(a.Discounted) > 0 && len(a.Signers) == 0:
		return Voided
	case len(a.Signers) == 0:
		return Unsigned
	case a.Context != meta.Context:
		return WrongContext
	case early(a.Index, a.Stamp):
		return FutureStamp
	}
	return None
}

// early and late report whether a change with this stamp comes too soon at index,
// or else too late for a record change.
func early(index uint64, stamp entry.Stamp) bool { return stamp.Seen > index }
func late(index uint64, stamp entry.Stamp) bool  { return index-stamp.Seen > Window }

// addresses is what is left to judge of r, appended to dst.
func (a *Act) addresses(r number.Range, dst []number.Range) []number.Range {
	if len(a.Barred) > 0 {
		return r.Without(a.Barred)
	}
	return append(dst, r)
}

func (a *Act) write(order bool) Write {
	return Write{a.Index, SignerOf(a.Signers[0]), order}
}

// SignerOf is key as a Write names it.
func SignerOf(key sig.PublicKey) uint32 { return binary.BigEndian.Uint32(key[:]) }
