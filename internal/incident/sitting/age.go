package sitting

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/trust"
)

const (
	day = 24 * time.Hour
	// sitEvery is the longest three months.
	sitEvery = 92 * day
)

// An Age says how far the log has left the newest vouched base behind. A vouch has no time, and its
// signers could claim any, so the witnesses date the entries on either side of the base.
type Age struct {
	Size uint64 `json:"size"`
	// Since is a time by which the first entry after the base was logged. It is zero if they show none.
	Since time.Time `json:"since,omitzero"`
	// AtHead says that they date the base's last entry, and show no later one. Another sitting would gain nothing.
	AtHead  bool `json:"at_head"`
	Days    int  `json:"days"`
	Overdue bool `json:"overdue"`
}

// A Dater says when entries were logged. It may leave out the last ones.
type Dater func(indexes []uint64) []dating.Period

// AgeOfLast returns that of the newest vouched base among known, which are in order, or nil if none is vouched.
func AgeOfLast(known []trust.KnownBase, date Dater) *Age {
	for _, b := range slices.Backward(known) {
		if !b.Vouched {
			continue
		}
		a := &Age{Size: b.Size}
		if periods := date([]uint64{max(b.Size, 1) - 1, b.Size}); len(periods) == 2 {
			a.Since = periods[1].Before
			a.AtHead = a.Since.IsZero() && !periods[0].Before.IsZero()
		}
		if !a.Since.IsZero() {
			age := max(0, time.Since(a.Since))
			a.Days, a.Overdue = int(age/day), age > sitEvery
		}
		return a
	}
	return nil
}

// IsDated reports whether enough witnesses answered.
func (a *Age) IsDated() bool { return a.AtHead || !a.Since.IsZero() }

func (a *Age) String() string {
	text := fmt.Sprintf("The last sitting vouched for the log up to entry %d", a.Size)
	switch {
	case a.AtHead:
		return text + ", and the witnesses show no later entry."
	case !a.IsDated():
		return text + ". Too few witnesses answered to say how long ago that was."
	}
	text += fmt.Sprintf(". By the witnesses' clocks, the log has been past that since %s UTC (days ago: %d).", a.Since.UTC().Format("2006-01-02 15:04"), a.Days)
	if a.Overdue {
		text += " A sitting is OVERDUE: a quorum of trustees should run `cadastre trustee vouch`, or a recovery's checks will take longer."
	}
	return text
}
