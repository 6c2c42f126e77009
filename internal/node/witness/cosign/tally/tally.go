// Package tally holds a leader's decisions within one round: what to ask each
// cosigner for next, and when the checkpoint is saved. Package replica explains the round.
//
// It has no clock, disk or socket, and checks no signature. Its owner reports the
// verified replies and the time that has passed. The scenarios are in testdata.
package tally

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
)

const (
	// StockPatience is how long the other witnesses get to make a quorum of votes by themselves.
	StockPatience = 300 * time.Millisecond
	// ClockSlack is how far behind a witness's time may be and still do.
	ClockSlack = 2 * time.Second
)

// A Plan is what a round needs. It never changes.
type Plan struct {
	// Witnesses and Mirrors are those that are asked.
	Witnesses, Mirrors Group
	// CopyFirst holds the votes back until a quorum of mirrors has stored the round. A round with a quorum's votes and no copy in reach would stop all writes.
	CopyFirst bool
	// Began is the leader's time at the start.
	Began time.Time
}

// A Group is how many cosigners of one role there are, and how many must sign.
type Group struct{ Members, Quorum int }

// A Milestone is something that becomes true of a round, and stays so.
type Milestone int

// The milestones.
const (
	// Voted means that a quorum of witnesses has voted in reply to this round's calls.
	Voted Milestone = iota
	// Escrowed means that there is a note which witnesses will cosign.
	Escrowed
	// StockAsked means that stock witnesses need wait no longer.
	StockAsked
	// Witnessed means that a quorum of witnesses has cosigned.
	Witnessed
	// Timely means that none of that quorum's times is behind.
	Timely
	// Saved means that the round has all that it needs. No earlier milestone may be published or acknowledged.
	Saved
	// AllTried means that every cosigner has had a try at the last step that the round can take.
	AllTried

	// Milestones is how many there are.
	Milestones
)

// Wants is what a witness has yet to give, and can be asked for now.
type Wants struct{ Vote, Cosignature bool }

// A Tally is one round so far.
type Tally struct {
	plan   Plan
	signed *checkpoint.Signed // with the log's signature only
	escrow *checkpoint.Signed

	// Only a quorum of each is kept, since mirrors and clients would pay to check more.
	votes, witnesses, mirrors []checkpoint.Signature
	voted, cosigned, fed      map[string]bool
	stockReleased             bool
	tries                     tries
}

// New starts the round for a checkpoint that bears the log's signature only.
func New(signed *checkpoint.Signed, plan Plan) *Tally {
	return &Tally{plan: plan, signed: signed, voted: map[string]bool{}, cosigned: map[string]bool{}, fed: map[string]bool{}, tries: newTries()}
}

// Reached reports whether the round has got as far as m.
func (t *Tally) Reached(m Milestone) bool {
	switch m {
	case Voted:
		return len(t.votes) == t.plan.Witnesses.Quorum
	case Escrowed:
		return t.escrow != nil
	case StockAsked:
		// A stock witness knows no terms, and is never released from a lost round. But no later
		// leader gets the mirrors' quorum without taking back a round that they have cosigned.
		return t.stockReleased && !t.AwaitsCopy() || t.escrow != nil
	case Witnessed:
		return len(t.witnesses) == t.plan.Witnesses.Quorum
	case Timely:
		return t.Reached(Witnessed) && t.isTimely()
	case Saved:
		// Witnesses cosign an escrowed note for anyone, so only their votes show that they have shut earlier
		// leaders out, and hold no lost round. An old escrow does not show that the mirrors are alive.
		return t.Reached(Voted) && t.Reached(Witnessed) && t.Mirrored()
	case AllTried:
		return t.allTried()
	}
	return false
}

// Mirrored reports whether a quorum of mirrors has cosigned in reply to this round's calls.
func (t *Tally) Mirrored() bool { return len(t.mirrors) == t.plan.Mirrors.Quorum }

// Fed notes that a mirror has stored the round, or will store it only after the votes, since it keeps a lost one.
// Such a mirror must count, or witnesses and mirrors would wait for each other.
func (t *Tally) Fed(mirror string) { t.fed[mirror] = true }

// AwaitsCopy reports whether no witness may be shown the round yet. One mirror's word is not enough, since it may lie.
func (t *Tally) AwaitsCopy() bool {
	return t.plan.CopyFirst && len(t.fed) < t.plan.Mirrors.Quorum && t.escrow == nil
}

// Wants says what to ask a witness for, unless it is a stock one. The cosignature does
// not wait for the witness's own vote, which may be late or refused.
func (t *Tally) Wants(witness string) Wants {
	return Wants{Vote: !t.voted[witness] && !t.AwaitsCopy(), Cosignature: t.Reached(Escrowed) && !t.cosigned[witness]}
}

// Cosigned reports whether a witness or mirror has given its cosignature.
func (t *Tally) Cosigned(name string) bool { return t.cosigned[name] }

// Vote takes a witness's vote.
func (t *Tally) Vote(line checkpoint.Signature) {
	if !t.voted[line.Name] && len(t.votes) < t.plan.Witnesses.Quorum {
		t.votes = append(t.votes, line)
	}
	t.voted[line.Name] = true
}

// Cosign takes a witness's cosignature. That of a stock witness is its vote too.
func (t *Tally) Cosign(line checkpoint.Signature, stock bool) {
	if stock {
		t.Vote(line)
	}
	switch {
	case t.cosigned[line.Name]:
	case !t.Reached(Witnessed):
		t.witnesses = append(t.witnesses, line)
	default:
		t.replaceLate(line)
	}
	t.cosigned[line.Name] = true
}

// Mirror takes a mirror's cosignature.
func (t *Tally) Mirror(line checkpoint.Signature) {
	if t.cosigned[line.Name] || t.Mirrored() {
		return
	}
	t.cosigned[line.Name], t.fed[line.Name] = true, true
	if t.mirrors = append(t.mirrors, line); t.Mirrored() {
		t.Escrow(t.signed.With(t.mirrors...))
	}
}

// Escrow takes an escrowed note from any source, such as an earlier leader's that a
// witness has kept. It ignores one for another tree.
func (t *Tally) Escrow(note *checkpoint.Signed) {
	if t.escrow == nil && note != nil && note.Tree == t.signed.Tree {
		t.escrow = note
	}
}

// Elapsed tells the tally how long the votes have been asked for.
func (t *Tally) Elapsed(d time.Duration) {
	if d >= StockPatience && !t.Reached(Voted) {
		t.stockReleased = true
	}
}

// Votes returns a note on which a mirror will cosign, or nil. The escrowed note is the shortest that does.
func (t *Tally) Votes() *checkpoint.Signed {
	if t.escrow == nil && t.Reached(Voted) {
		return t.signed.With(t.votes...)
	}
	return t.escrow
}

// EscrowedNote returns the note on which a witness will cosign, or nil.
func (t *Tally) EscrowedNote() *checkpoint.Signed { return t.escrow }

// SavedNote returns the fully cosigned checkpoint, or nil.
func (t *Tally) SavedNote() *checkpoint.Signed {
	if !t.Reached(Saved) {
		return nil
	}
	return t.signed.With(slices.Concat(t.witnesses, t.mirrors)...)
}

// CosignedNote is SavedNote for a round that has a successor, whose votes and mirrors stand in for its own.
func (t *Tally) CosignedNote() *checkpoint.Signed {
	if !t.Reached(Witnessed) || t.escrow == nil {
		return nil
	}
	return t.signed.With(slices.Concat(t.witnesses, t.escrow.Signatures[1:])...)
}

// Shortfall says how far the round is from being saved. It names the first step that lacks
// its quorum, since those after it are only waiting.
func (t *Tally) Shortfall() string {
	witnesses, mirrors := t.plan.Witnesses.Quorum, t.plan.Mirrors.Quorum
	switch {
	case t.AwaitsCopy():
		return fmt.Sprintf("%d of the %d mirrors that it needs", len(t.fed), mirrors)
	case !t.Reached(Voted):
		return fmt.Sprintf("the votes of %d of the %d witnesses that it needs", len(t.votes), witnesses)
	case !t.Reached(Escrowed):
		return fmt.Sprintf("its votes, and %d of the %d mirrors that it needs", len(t.mirrors), mirrors)
	}
	return fmt.Sprintf("%d of the %d witnesses and %d of the %d mirrors that it needs", len(t.witnesses), witnesses, len(t.mirrors), mirrors)
}

// A checkpoint is as old as the oldest line of its quorum. So one quick witness
// with a slow or lying clock would make every checkpoint look old, if it were
// not replaced by the next that answers.

func byTime(a, b checkpoint.Signature) int { return a.Time().Compare(b.Time()) }

// replaceLate gives the place of the oldest line to a newer one, until the quorum is timely.
func (t *Tally) replaceLate(line checkpoint.Signature) {
	oldest := slices.MinFunc(t.witnesses, byTime)
	if !t.isTimely() && byTime(line, oldest) > 0 {
		t.witnesses[slices.IndexFunc(t.witnesses, func(s checkpoint.Signature) bool { return s.Name == oldest.Name })] = line
	}
}

// isTimely reports whether no line of the quorum is behind our own clock. If all
// are, it is our clock that is off, and the newest line stands in for it.
func (t *Tally) isTimely() bool {
	now := t.plan.Began
	if newest := slices.MaxFunc(t.witnesses, byTime).Time(); newest.Before(now) {
		now = newest
	}
	return now.Sub(slices.MinFunc(t.witnesses, byTime).Time()) <= ClockSlack
}

// tries has the cosigners that have been tried, by name.
type tries struct {
	// first has those whose try at step 1 is over: a witness's vote, or the feeding of a mirror.
	first map[string]bool
	// last has those whose try at a cosignature is over.
	last        map[string]bool
	lastMirrors int
}

func newTries() tries { return tries{first: map[string]bool{}, last: map[string]bool{}} }

// Paused notes that a cosigner has had its try at step 1, and waits for the others.
func (t *Tally) Paused(cosigner string) { t.tries.first[cosigner] = true }

// Tried notes that a cosigner has been asked for its cosignature, with or without success.
func (t *Tally) Tried(cosigner string, mirror bool) {
	if mirror && !t.tries.last[cosigner] {
		t.tries.lastMirrors++
	}
	t.tries.first[cosigner], t.tries.last[cosigner] = true, true
}

func (t *Tally) allTried() bool {
	all := t.plan.Witnesses.Members + t.plan.Mirrors.Members
	stuck := !t.Reached(Escrowed) && (!t.Reached(Voted) || t.tries.lastMirrors == t.plan.Mirrors.Members)
	return len(t.tries.last) == all || stuck && len(t.tries.first) == all
}
