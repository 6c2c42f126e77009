package dating

import (
	"cmp"
	"fmt"
	"sort"
	"time"

	"meridian.example/cadastre/checkpoint"
)

// A Calendar dates every entry of a head, with no book at hand.
type Calendar []Stretch

// A Stretch is the entries from the End of the one before up to its own.
type Stretch struct {
	End uint64 `json:"end"`
	Period
}

// Calendar gives a sure period to each of the first size entries.
func (k Book) Calendar(size uint64) (c Calendar) {
	for b, first := k.Around(0), uint64(0); first < size; {
		// A stretch ends at the middle witness's next mark, so liars cannot make the calendar long.
		end := min(size, cmp.Or(smallest(max(k.Group.Credible(), len(b.next)/2+1), b.next, sizeOf), size))
		after := b.unsavedUntil()
		if !b.Covers(end - 1) {
			b = k.Around(end - 1)
		}
		period := between(after, b.SeenBy())
		if n := len(c); n > 0 && c[n-1].Period == period {
			c = c[:n-1]
		}
		c = append(c, Stretch{end, period})
		b, first = k.Around(end), end
	}
	return c
}

// When returns the period in which the entry at index was logged.
func (c Calendar) When(index uint64) Period {
	i := sort.Search(len(c), func(i int) bool { return c[i].End > index })
	if i == len(c) {
		return Period{}
	}
	return c[i].Period
}

// Between returns the entries that may have been logged from one time to another.
// Either may be zero. It errs wide, by as much as the witnesses have thinned their history.
func (c Calendar) Between(since, until time.Time) (first, end uint64) {
	end = checkpoint.MaxSize
	var start uint64
	for _, s := range c {
		// A timestamp is cut to the second, so one of that same second may be later.
		if !s.Before.IsZero() && s.Before.Before(since.Truncate(time.Second)) {
			first = s.End
		}
		if !until.IsZero() && s.After.After(until) {
			end = min(end, start)
		}
		start = s.End
	}
	return first, end
}

// IsWithin reports whether all of a period surely lies from one time to the end of another's second. Either may be zero.
func IsWithin(p Period, since, until time.Time) bool {
	return (since.IsZero() || !p.After.Before(since)) && (until.IsZero() || !p.Before.IsZero() && !p.Before.After(until))
}

// IndexAt turns a time into the index from which every later change is covered. It errs early, by as much
// as the witnesses have thinned their history: the log reached until only after that time.
func (k Book) IndexAt(since time.Time, size uint64) (from, until uint64, err error) {
	// A timestamp is cut to the second, so one of that same second may be later.
	b := k.split(func(m Mark) bool { return m.Time().Before(since.Truncate(time.Second)) })
	if shown := max(len(b.last), len(b.next)); shown < Enough(k.Group) {
		return 0, 0, fmt.Errorf("%s cannot be turned into an index: that takes the timestamps of %d witnesses, and %d replied; bring more online, or give \"from\"",
			since.Format(time.RFC3339), Enough(k.Group), shown)
	}
	// Only witnesses that were there from the founding can show that the time precedes the log.
	// One that has a new disk looks like them, so it takes a credible number.
	if b.Reached() == 0 && b.allLater < k.Group.Credible() {
		return 0, 0, fmt.Errorf("%s cannot be turned into an index, since too few of the witnesses that replied were cosigning then: give \"from\"", since.Format(time.RFC3339))
	}
	return min(b.Reached(), size), min(cmp.Or(smallest(k.Group.Credible(), b.next, sizeOf), size), size), nil
}
