// Package claims finds the false ones among a replay's claims, by the facts as they were at each.
//
// No stage of a replay has all those facts, and its final state may have lost them to a sale. So the
// stages' notes are kept. If there are claims, the notes that bear on them are played over the state
// that the replay began with. See journal/false-claims.md.
package claims

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A Claim is an applied change that states a fact without the registrar.
type Claim struct {
	Index uint64
	// Op writes an assignment, or a holder's country.
	Op     entry.Op
	Stated rules.Statement
}

// Findings are what a History shows of some claims.
type Findings struct {
	// False has the indexes of the false ones, in order.
	False []uint64
	// Exposed is the last time that a transfer showed an earlier claim to be false, or zero.
	Exposed Exposure
}

// An Exposure is the indexes of such a claim and its transfer.
type Exposure struct{ Claim, Transfer uint64 }

// A History is a state, and the notes on all entries since.
type History struct {
	// base is the state before the entry at index start.
	base  *state.State
	start uint64
	// lists has each stage's notes on each chunk.
	lists       *spill.List
	firstUnseen uint64
}

// NewHistory begins one that overflows into scratch.
func NewHistory(base *state.State, start uint64, scratch string) *History {
	return &History{base: base, start: start, lists: spill.New(scratch), firstUnseen: math.MaxUint64}
}

// Copy returns a history of the same entries, to which other notes can be added.
func (h *History) Copy(scratch string) (*History, error) {
	c := NewHistory(h.base, h.start, scratch)
	for list := h.lists.At(0); !list.Done(); list.Next() {
		c.Add(list.Record)
	}
	return c, h.lists.Err()
}

// Add takes a copy of some notes.
func (h *History) Add(notes stage.Notes) {
	h.lists.Add(uint64(h.lists.Len()), notes)
	for n := range notes.All {
		if n.Kind == stage.Transferred {
			h.firstUnseen = min(h.firstUnseen, n.Seen)
		}
	}
}

// FirstUnseen is the first entry that the signers of some transfer had not seen. The notes bear on no claim before both that and them.
func (h *History) FirstUnseen() uint64 { return h.firstUnseen }

// notes yields them all. Those on one record or holder are in order, and so are the transfers.
func (h *History) notes(yield func(*stage.Note) bool) {
	for c := h.lists.At(0); !c.Done(); c.Next() {
		for n := range stage.Notes(c.Record).All {
			if !yield(n) {
				return
			}
		}
	}
}

// Judge is given claims in order. country gives a holder's as it is after all the notes.
func (h *History) Judge(ctx context.Context, claims iter.Seq[Claim], country func(entry.HolderID) string) (Findings, error) {
	s := scopeOf(claims, h.start)
	if len(s.holders) == 0 {
		return Findings{}, h.lists.Err()
	}
	s.widen(h)
	var notes []stage.Note
	for n := range h.notes {
		if s.has(n) {
			notes = append(notes, *n)
			notes[len(notes)-1].Text = bytes.Clone(n.Text)
		}
	}
	slices.SortStableFunc(notes, func(a, b stage.Note) int { return cmp.Compare(a.Index, b.Index) })

	p := newPast(h.base, s, notes, country)
	for c := range claims {
		if err := context.Cause(ctx); err != nil {
			return Findings{}, err
		}
		if p.advanceTo(c.Index); c.Index >= h.start {
			p.judge(c)
		}
		p.remember(c)
	}
	p.advanceTo(math.MaxUint64)
	slices.Sort(p.found.False)
	return p.found, h.lists.Err()
}
