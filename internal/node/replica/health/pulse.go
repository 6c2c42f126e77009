package health

import (
	"maps"
	"math"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// Never is the time since something that has not happened.
const Never time.Duration = math.MaxInt64

// A Pulse is when the cosigners last showed a replica that they are at work. To see a note again shows
// nothing: a replica with a full disk replays its Raft log every few seconds, and a hostile leader can repeat one.
// A Pulse never changes. The zero value has seen no note.
type Pulse struct {
	number checkpoint.Number
	// times has each witness's latest on a note of that number. Clocks differ, so each is held only against itself.
	times map[string]time.Time
	// quorumTime is the latest that a whole quorum has given such a note, and credible a time that an honest clock had reached by then.
	quorumTime, credible time.Time

	beat, renewed time.Time
	gap           time.Duration
}

// After returns the pulse once a fully cosigned note of e has arrived, and whether the note is a sign of life.
func (p Pulse) After(e *trust.Epoch, note *checkpoint.Signed, now time.Time) (_ Pulse, isNews bool) {
	number := trust.NumberOf(note.Checkpoint)
	if number.Less(p.number) {
		return p, false
	}
	times := map[string]time.Time{}
	if number == p.number {
		maps.Copy(times, p.times)
	}
	later := 0
	for _, line := range note.Signatures {
		if _, role := e.Cosigner(line.Name); role == trust.Witness && line.Time().After(times[line.Name]) {
			times[line.Name] = line.Time()
			later++
		}
	}
	credible := e.Config.Witnesses.Credible()
	if t := e.ClaimedTime(note); number != p.number || t.After(p.quorumTime) {
		p.quorumTime, p.credible, p.renewed = t, e.ClaimedTimeOf(note, credible), now
	} else if later < credible {
		return p, false
	}
	if !p.beat.IsZero() {
		p.gap = now.Sub(p.beat)
	}
	p.number, p.times, p.beat = number, times, now
	return p, true
}

// Quiet returns the time since an honest witness was last seen to cosign.
func (p Pulse) Quiet(now time.Time) time.Duration { return since(p.beat, now) }

// Unrenewed returns the time since a whole quorum was. One slow clock in the quorum makes that longer than Quiet.
func (p Pulse) Unrenewed(now time.Time) time.Duration { return since(p.renewed, now) }

// Gap returns the time between the last two signs of life.
func (p Pulse) Gap() time.Duration { return p.gap }

// WitnessedAtLeast returns a time that the witnesses' clocks have reached, whatever this machine's shows, or zero.
// It is behind by as long as the last checkpoint took to arrive, which after a start may be any time.
func (p Pulse) WitnessedAtLeast(now time.Time) time.Time {
	if p.credible.IsZero() {
		return time.Time{}
	}
	return p.credible.Add(now.Sub(p.renewed))
}

func since(t, now time.Time) time.Duration {
	if t.IsZero() {
		return Never
	}
	return now.Sub(t)
}
