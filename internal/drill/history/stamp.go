package history

import (
	"time"

	"meridian.example/cadastre/entry"
)

// stamp is what a client gives the change at a moment: the size of the checkpoint
// that it had seen, and its clock in microseconds. It drafted the change about
// midway between that checkpoint and the change's place in the log. So the clock
// rises among changes that saw one checkpoint, and jumps back and forth in the log.
func (w *world) stamp(m moment) entry.Stamp {
	half := w.entryMicros / 2
	founded := uint64(endOfHistory.UnixMicro()) - w.end.size*w.entryMicros
	jitter := newRandom(w.Seed, streamClock, m.index())
	return entry.Stamp{Seen: m.seen(), Seq: founded + (m.seen()+m.index())*half + uint64(jitter.below(int(half)))}
}

// expiry is that of a transfer at a moment: 30 days on, as the command line sets it.
func (w *world) expiry(m moment) uint64 {
	return uint64(time.UnixMicro(int64(w.stamp(m).Seq)).Add(30 * 24 * time.Hour).Unix())
}

// lag makes a write to s lag by up to two checkpoints, since a client keeps its
// head for a second or two and cosigning takes time too. The signer must still
// have seen the record's last write, or a leader would refuse the change.
func (p *planner) lag(at moment, s *slot) moment {
	behind := [...]int{0, 0, 0, 0, 1, 1, 1, 2}[p.dice.below(8)]
	if seen := p.sealed[behind]; seen > s.latest().index() {
		return momentAt(at.index(), seen)
	}
	return at
}
