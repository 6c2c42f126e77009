package records

import (
	"math"

	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/table"
	"meridian.example/cadastre/number"
)

// Every shard follows every effect, so with many shards that is much of their work. They
// read a few at a time, and fetch in steps what following those will need.
const fewEffects = 32

// An effect that Edits comes with its word, and the hash of that.
type effect struct {
	stage.Effect
	word word
	hash uint32
}

// effectsAhead is the effects of a chunk that are yet to be followed.
type effectsAhead struct {
	// ready is never empty, since the last of all has the highest index. unread come after it.
	ready  []effect
	unread stage.Effects
	memory [fewEffects]effect
}

func (a *effectsAhead) first() *effect { return &a.ready[0] }

// begin takes the effects of the next chunk.
func (a *effectsAhead) begin(effects stage.Effects, u *upper) {
	a.unread = effects
	a.read(u)
}

// advance passes the first effect, which has been followed.
func (a *effectsAhead) advance(u *upper) {
	a.ready = a.ready[1:]
	if len(a.ready) == 0 {
		a.read(u)
	}
}

func (a *effectsAhead) read(u *upper) {
	if len(a.unread) == 0 {
		// Nothing may still point into the chunk.
		*a = effectsAhead{}
		a.ready = a.memory[:1]
		a.first().Index = math.MaxUint64
		return
	}
	n := 0
	for n < fewEffects && len(a.unread) > 0 {
		e := &a.memory[n]
		a.unread = a.unread.Cut(&e.Effect)
		n++
		if e.Kind == stage.Enrolled { // later words may need this holder's ID
			break
		}
	}
	a.ready = a.memory[:n]
	u.warm(a.ready)
}

// warm gives the effects their words, and reads the memory that following them will need.
func (u *upper) warm(effects []effect) {
	moved := make([]number.Range, 0, fewEffects)
	edits := make([]*effect, 0, fewEffects)
	for i := range effects {
		switch e := &effects[i]; e.Kind {
		case stage.Moved:
			moved = append(moved, e.Numbers)
		case stage.Edits:
			edits = append(edits, e)
			e.word.set(&u.holders[e.Holder].id, e.Bytes)
		}
	}
	u.warmed += u.titles.Warm(moved)
	for _, e := range edits {
		e.hash = table.Hash(&e.word)
	}
	var sum uint64
	for _, e := range edits {
		sum += uint64(u.editors.byWord.Warm(e.hash))
	}
	for _, e := range edits {
		if e.Flag { // a grant is nearly always of a new key
			continue
		}
		if c := u.editors.byWord.Guess(e.hash); c != nil {
			sum += uint64(c.Key[0]) + uint64(c.Value.holder)
		}
	}
	u.warmed += sum
}
