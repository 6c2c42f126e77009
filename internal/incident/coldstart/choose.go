// Package coldstart finds where a trustee's replay starts: at a base that a quorum of trustees vouched for, or at entry 0.
//
// The choice is a pure function of what is known (choose.go). A Finder learns that from mirrors and folders (finder.go), and
// fetches the chosen base's pieces (pieces.go). It believes none of them: package trust counts the vouches, a vouch names
// the description by its hash, and that names each piece.
package coldstart

import (
	"cmp"
	"errors"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Head is the log that is to be replayed.
type Head interface {
	Size() uint64
	Contains(size uint64, root checkpoint.Hash) bool
}

// A Job is the replay for which a start is wanted.
type Job struct {
	// Chain ends with the epoch that Head is of. For a record that has opened, that is not the newest.
	Chain *trust.Chain
	Head  Head
	// Ruling is the draft's. Reach is the first entry that the draft changes in any other way, or math.MaxUint64.
	Ruling rules.Ruling
	Reach  uint64
	// Replayed says how far the trustee's own saved progress goes that rests on a base, or on none if that is nil. It is 0 without any.
	Replayed func(base *trust.SignedBase) uint64
}

// Word is all that trustees are known to have said of bases.
type Word struct {
	// Chain is the longest that is known, and Newest says whether its last epoch is shown to be the registry's.
	Chain   *trust.Chain
	Newest  trust.Newest
	Vouches []*trust.Vouch
	// ToReplay, unless zero, is a base that is no start, since this trustee means to sign it too.
	ToReplay trust.BaseID
}

// Vouched returns the bases that count under a draft ruling, oldest first.
func (w Word) Vouched(draft rules.Ruling) (vouched []trust.SignedBase) {
	for _, known := range w.Chain.Bases(w.Vouches, w.Newest, draft) {
		if known.Vouched {
			vouched = append(vouched, known.SignedBase)
		}
	}
	return vouched
}

// A Start is one place from which a replay could go on.
type Start struct {
	// Base is nil for entry 0.
	Base *trust.SignedBase
	// Replayed is the size of the saved progress that rests on it, or 0.
	Replayed uint64
}

// Size is how many entries are taken on the word of the base's signers.
func (s Start) Size() uint64 {
	if s.Base == nil {
		return 0
	}
	return s.Base.Size
}

// Spared is how many entries need not be read.
func (s Start) Spared() uint64 { return max(s.Size(), s.Replayed) }

// Starts returns those that the job may use, for all that is known without their descriptions, in the order of [Rank].
func (j Job) Starts(word Word) []Start {
	reach := min(j.Head.Size(), j.Ruling.Reach(), j.Reach)
	starts := []Start{{Replayed: j.Replayed(nil)}}
	for _, base := range word.Vouched(j.Ruling) {
		// Whatever a vouch's epoch has not taken in must lie wholly after the base. That spares asking for the description.
		isReached := slices.ContainsFunc(j.Chain.Records(0), func(r *trust.Record) bool { return r.Epoch > base.Epoch && j.Chain.Reach(r) < base.Size })
		if base.Size <= reach && !isReached && base.BaseID != word.ToReplay {
			starts = append(starts, Start{&base, j.Replayed(&base)})
		}
	}
	Rank(starts)
	return starts
}

// Rank puts first the start that spares the most entries. Of two that spare the same, that is the one which takes less on others' word.
func Rank(starts []Start) {
	slices.SortStableFunc(starts, func(a, b Start) int {
		return cmp.Or(cmp.Compare(b.Spared(), a.Spared()), cmp.Compare(a.Size(), b.Size()))
	})
}

// Check says why the description of one of the job's starts shows it to be of no use.
// log is the one that will be replayed.
func (j Job) Check(log replay.Log, b *bases.Base) error {
	if err := replay.CheckBase(log, bases.RecordsOf(j.Chain, nil), j.Ruling, b); err != nil {
		return err
	}
	if !j.Head.Contains(b.Tree.Size, b.Tree.Root) {
		return errors.New("it is of a history that the head does not contain")
	}
	return nil
}
