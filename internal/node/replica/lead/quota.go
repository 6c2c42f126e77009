package lead

import "time"

const (
	// fullRound is how long a round with its whole quota should take.
	fullRound = 1500 * time.Millisecond
	// leastQuota is a second of the peak, so that far cosigners keep no usual load waiting.
	leastQuota = 2048
	// starvedQuota takes its place while rounds are slow and replicas take starvedTrip to answer each other. The cosigners are then not the cause.
	starvedQuota, starvedTrip = 256, 100 * time.Millisecond
	// Changes wait up to longestHold for a draft with room. They wait less as rounds near slowRound,
	// since they need time for two rounds afterwards.
	longestHold, slowRound = time.Second, 2500 * time.Millisecond
)

// A Quota limits the changes of a round, by the pace of the last that was saved. Admission
// is far quicker than slow rounds are, and a sealed change can no longer be refused.
type Quota struct {
	open   []openRound // oldest first
	earned int
	took   time.Duration
}

type openRound struct {
	changes int
	size    uint64 // of the log
	sealed  time.Time
}

// Changes returns how many changes fill a draft.
func (q *Quota) Changes(roundTrip time.Duration) int {
	if q.took > fullRound && roundTrip > starvedTrip {
		return max(starvedQuota, q.earned)
	}
	return max(leastQuota, q.earned)
}

// Patience returns how long further changes may wait for the next draft.
func (q *Quota) Patience() time.Duration { return min(longestHold, slowRound-q.took) }

// Sealed notes a round of so many changes, which ends at size.
func (q *Quota) Sealed(changes int, size uint64, now time.Time) {
	q.open = append(q.open, openRound{changes, size, now})
}

// Saved notes how long the saved log is.
func (q *Quota) Saved(size uint64, now time.Time) {
	for ; len(q.open) > 0 && q.open[0].size <= size; q.open = q.open[1:] {
		q.took = max(now.Sub(q.open[0].sealed), time.Millisecond)
		q.earned = int(time.Duration(q.open[0].changes) * fullRound / q.took)
	}
}
