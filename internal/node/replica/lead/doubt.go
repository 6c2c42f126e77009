package lead

import "meridian.example/cadastre/api"

// A Doubt opens once an attempt at a change has had no known outcome.
//
// From then on no leader can refuse the change. The round that holds it may lie
// on the disk of a replica that nobody hears. If the others lose their disks,
// that replica can lead again, and save it. Only saved history rules that out.
type Doubt struct {
	open bool
	// since has the term of the last lost attempt, and the starts that were known before the first.
	since Moment
}

// IsOpen reports whether an earlier attempt may yet take effect.
func (d Doubt) IsOpen() bool { return d.open }

// Weigh returns what the outcome of an attempt that began at a moment is worth, after the attempts before it.
func (d *Doubt) Weigh(outcome api.Outcome, at Moment) api.Outcome {
	if outcome == api.Unknown {
		if !d.open {
			*d = Doubt{true, at}
		}
		d.since.Term = max(d.since.Term, at.Term)
	}
	if d.open && outcome == api.Refused {
		return api.Unknown
	}
	return outcome
}

// MayEnd reports whether a round of the present leader would end the doubt. While no replica has started, Raft has
// lost nothing. Each round of an earlier leader is then in the log before that round, or starts where the log has another.
func (d Doubt) MayEnd(now Moment) bool {
	return d.open && now.Term > d.since.Term && !d.since.MayHideLeap(now)
}

// Saved notes that a round which was opened at a moment is saved. If that ends
// the doubt, the lost attempts have put the change in the saved log, or never will.
func (d *Doubt) Saved(opened, now Moment) {
	if d.MayEnd(now) && opened.Term > d.since.Term {
		*d = Doubt{}
	}
}
