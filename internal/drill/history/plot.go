package history

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// A plot is the scripted part of a history: a cast of holders, what they did,
// and what the intruder did to them. Its steps are spread through the everyday
// traffic, on numbers of their own. Whoever writes a step states its verdict,
// so the expectations owe nothing to the code that they test.
type plot struct {
	*world
	dice   random
	clock  cadence
	signer *fastsign.Signer

	steps   []*step // in the witnessed log
	tail    []*step // after it
	forgery *step   // the forged contact, with which the intrusion starts

	// The steps of each act are spread evenly over a run of changes.
	act     act
	counts  [acts]uint64
	windows [acts]window

	cast    []actor // the honest holders, each with its first key
	pending []func()
	holders []Holding
	review  []uint64
	probe   Probe

	ruling   rules.Ruling
	excepted []uint64 // honest uses of a key that the ruling names
}

type act int

const (
	actOpening act = iota
	actBefore
	actOldTheft
	actIntrusion
	actTail
	acts
)

type window struct{ from, to, steps uint64 }

// An actor is a holder, and the key that signs for it.
type actor struct {
	id     entry.HolderID
	handle string
	key    *fastsign.Key
}

// with returns the same holder, signed for by another key.
func (a actor) with(key *fastsign.Key) actor { return actor{a.id, a.handle, key} }

// newPlot runs the attack's script twice: first to count each act's steps, and
// then to place them.
func newPlot(w *world, script func(*plot)) (*plot, error) {
	run := func(windows [acts]window) *plot {
		p := &plot{world: w, dice: newRandom(w.Seed, streamPlot, 0), clock: w.start, windows: windows}
		p.signer = fastsign.New(secret(w.Seed, "plot", 0))
		script(p)
		return p
	}
	n := run([acts]window{}).counts
	// The intrusion takes the last three months: 4% of six years.
	length := max(w.Changes*usualYears/(25*w.years()), n[actIntrusion]*5/4)
	reach := length
	if n[actOldTheft] > 0 {
		reach = max(w.ChangesIn(OldTheftDays), length+n[actOldTheft])
	}
	if need := n[actOpening] + n[actBefore] + reach; need > w.Changes*2/3 {
		return nil, fmt.Errorf("%d changes are too few for this attack: ask for at least %d", w.Changes, need*3/2)
	}
	return run([acts]window{
		actOpening:   {0, n[actOpening], n[actOpening]},
		actBefore:    {n[actOpening], w.Changes - reach, n[actBefore]},
		actOldTheft:  {w.Changes - reach, w.Changes - length, n[actOldTheft]},
		actIntrusion: {w.Changes - length, w.Changes, n[actIntrusion]},
	}), nil
}

// place gives the next step its moment. The tail is batches of one change.
func (p *plot) place() *step {
	s := new(step)
	w := p.windows[p.act]
	n := p.counts[p.act]
	p.counts[p.act]++
	switch {
	case p.act == actTail:
		p.clock.seek(p.Changes)
		s.at = momentAt(p.clock.size+2*n, p.clock.size+2*n)
		p.tail = append(p.tail, s)
		return s
	case w.steps > 0:
		p.clock.seek(w.from + n*(w.to-w.from)/w.steps)
		s.at = p.clock.change()
	}
	p.steps = append(p.steps, s)
	return s
}

// do logs op, signed by keys. The change stands unless it is given a verdict.
func (p *plot) do(op entry.Op, keys ...*fastsign.Key) *step { return p.sign(p.place(), op, keys) }

func (p *plot) sign(s *step, op entry.Op, keys []*fastsign.Key) *step {
	return p.signWith(s, p.stamp(s.at), op, keys)
}

func (p *plot) signWith(s *step, stamp entry.Stamp, op entry.Op, keys []*fastsign.Key) *step {
	c := entry.Change{Context: p.context, Stamp: stamp, Op: op}
	body := c.AppendBody(nil)
	s.act = &rules.Act{Index: s.at.index(), ID: entry.BodyID(body), Context: c.Context, Stamp: c.Stamp, Op: op}
	var distinct []*fastsign.Key
	for _, key := range keys {
		if !slices.Contains(distinct, key) {
			distinct, s.act.Signers = append(distinct, key), append(s.act.Signers, key.Public)
		}
	}
	s.bytes = appendSigned(body, p.signer, s.act.ID, distinct)
	s.pretend = s.act
	return s
}

// attach gives s a document.
func (p *plot) attach(s *step) entry.Hash {
	s.documents = append(s.documents, p.document(s.at))
	return s.documents[0].Hash()
}

// again logs an old change a second time, and the corrupted registry applies it
// as if it were new.
func (p *plot) again(old *step) *step {
	s, act := p.place(), *old.act
	act.Index = s.at.index()
	pretend := act
	pretend.Stamp = p.stamp(s.at)
	s.bytes = old.bytes
	s.documents = old.documents
	s.act = &act
	s.pretend = &pretend
	if _, ok := act.Op.(*entry.RecordOp); ok && act.Index-act.Stamp.Seen > rules.Window {
		return s.is(verdict.Superseded, rules.Expired)
	}
	return s.is(verdict.Superseded, rules.Superseded)
}

// junk logs bytes that are not a change.
func (p *plot) junk(b []byte) {
	s := p.place().is(verdict.Unauthorized, rules.Malformed)
	s.bytes, s.verdict.ID = b, verdict.MalformedID(b)
}

// later puts off a part of the story, so that stories interleave.
func (p *plot) later(part func()) { p.pending = append(p.pending, part) }

// resume runs one part that was put off, and reports whether there was one.
func (p *plot) resume() bool {
	if len(p.pending) == 0 {
		return false
	}
	takeAt(&p.pending, p.dice.below(len(p.pending)))()
	return true
}
