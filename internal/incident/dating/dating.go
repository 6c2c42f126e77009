// Package dating says when an entry was logged, from the checkpoints that the witnesses retain.
// The log has no clock of its own, and the intruder could write any.
//
// Every result is a pure function of a [Book]. No one witness is believed: each bound is
// one that an honest witness shares or outdoes. More witnesses only ever narrow a period.
package dating

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/trust"
)

// A Period is bounded by witnesses' timestamps. Either end may be unknown.
type Period = history.Period

// A Mark is a clock.Row of the history that is being dated. A book holds millions, so it has no root.
type Mark struct {
	Size       uint64
	second     uint32
	adjacent   bool
	firstEpoch bool
}

func markOf(r clock.Row) Mark {
	return Mark{Size: r.Tree.Size, second: uint32(min(max(r.Time, 1), math.MaxUint32)), adjacent: r.Adjacent, firstEpoch: r.Epoch == 1}
}

// Time returns when the witness first cosigned the mark's checkpoint, cut to the second.
func (m Mark) Time() time.Time { return timeOf(m.second) }

func timeOf(second uint32) time.Time {
	if second == 0 {
		return time.Time{}
	}
	return time.Unix(int64(second), 0).UTC()
}

// Marks returns those of one witness's rows that are of the history being dated. The times on a dead
// branch say nothing of the entries that have the same indexes in the head. An honest witness's rows
// of one epoch extend one another, so inHead is asked about few of them.
func Marks(rows []clock.Row, inHead func(clock.Row) bool) []Mark {
	marks := make([]Mark, 0, len(rows))
	for dropped := false; len(rows) > 0; {
		n := sort.Search(len(rows), func(i int) bool { return rows[i].Epoch > rows[0].Epoch })
		inside := n
		if !inHead(rows[n-1]) {
			inside = sort.Search(n-1, func(i int) bool { return !inHead(rows[i]) })
		}
		for _, r := range rows[:inside] {
			r.Adjacent = r.Adjacent && !dropped
			marks, dropped = append(marks, markOf(r)), false
		}
		rows, dropped = rows[n:], dropped || inside < n
	}
	return marks
}

// A Book is the marks of each witness that has shown any, in order of size.
type Book struct {
	Group     trust.Group
	Witnesses [][]Mark
}

// Enough is how many witnesses hold a credible number of honest ones, however the liars answer.
func Enough(g trust.Group) int { return 2*g.Credible() - 1 }

// Brackets are each witness's last mark on one side of something, and its first on the other.
type Brackets struct {
	group      trust.Group
	last, next []Mark
	unseen     []uint32 // for each witness that has a last, the second until which it had gone no further
	earliest   []uint32 // the same, for those that also have a next
	// allLater counts the witnesses that have no last, and whose next is of the first epoch.
	allLater int
}

// NewBrackets returns empty brackets, for Add.
func NewBrackets(g trust.Group) *Brackets { return &Brackets{group: g} }

// Add takes one witness's marks, of which the first n are on the earlier side.
func (b *Brackets) Add(marks []Mark, n int) {
	if n < len(marks) {
		b.next = append(b.next, marks[n])
	}
	switch {
	case n > 0 && n < len(marks) && marks[n].adjacent:
		b.last, b.unseen = append(b.last, marks[n-1]), append(b.unseen, marks[n].second)
	case n > 0:
		b.last, b.unseen = append(b.last, marks[n-1]), append(b.unseen, marks[n-1].second)
	case len(marks) > 0 && marks[0].firstEpoch:
		b.allLater++
	}
	if n > 0 && n < len(marks) {
		b.earliest = append(b.earliest, b.unseen[len(b.unseen)-1])
	}
}

func (k Book) split(earlier func(Mark) bool) *Brackets {
	n := len(k.Witnesses)
	b := &Brackets{group: k.Group, last: make([]Mark, 0, n), next: make([]Mark, 0, n), unseen: make([]uint32, 0, n)}
	for _, marks := range k.Witnesses {
		b.Add(marks, sort.Search(len(marks), func(i int) bool { return !earlier(marks[i]) }))
	}
	return b
}

// Around brackets the entry at index.
func (k Book) Around(index uint64) *Brackets {
	return k.split(func(m Mark) bool { return m.Size <= index })
}

// Latest returns a time that an honest witness's clock has reached, or zero.
func (k Book) Latest() time.Time {
	return timeOf(largest(k.Group.Credible(), k.Around(math.MaxUint64).last, secondOf))
}

// smallest returns the nth smallest of the items' values, counting from 1, or zero if they are fewer.
func smallest[T any, V cmp.Ordered](n int, items []T, value func(T) V) (zero V) {
	if n < 1 || len(items) < n {
		return zero
	}
	values := make([]V, len(items))
	for i, item := range items {
		values[i] = value(item)
	}
	slices.Sort(values)
	return values[n-1]
}

func largest[T any, V cmp.Ordered](n int, items []T, value func(T) V) V {
	return smallest(len(items)+1-n, items, value)
}

func sizeOf(m Mark) uint64   { return m.Size }
func secondOf(m Mark) uint32 { return m.second }

// Reached returns a size on the earlier side that an honest witness has reached too, or 0.
func (b *Brackets) Reached() uint64 { return largest(b.group.Credible(), b.last, sizeOf) }

// Covers reports whether Around would give these brackets for the entry at index too.
func (b *Brackets) Covers(index uint64) bool {
	return !slices.ContainsFunc(b.last, func(m Mark) bool { return m.Size > index }) &&
		!slices.ContainsFunc(b.next, func(m Mark) bool { return m.Size <= index })
}

// SeenBy returns a time by which an honest witness had cosigned the later side, or zero.
func (b *Brackets) SeenBy() time.Time { return timeOf(smallest(b.group.Credible(), b.next, secondOf)) }

// Seen counts the witnesses whose time on the later side passes a test.
func (b *Brackets) Seen(test func(time.Time) bool) (count int) {
	for _, m := range b.next {
		if test(m.Time()) {
			count++
		}
	}
	return count
}

// Dated counts the witnesses that have a mark on the earlier side.
func (b *Brackets) Dated() int { return len(b.last) }

// MissedUntil returns a time before which an honest witness had not cosigned the later side, or zero. Some witnesses
// are always down, so unless a quorum had not, it is also one before which no more than may lie can have cosigned it.
func (b *Brackets) MissedUntil() time.Time {
	second := func(second uint32) uint32 { return second }
	until := largest(b.group.Credible(), b.unseen, second)
	if len(b.earliest) >= b.group.Credible() {
		until = min(until, smallest(b.group.Credible(), b.earliest, second))
	}
	return timeOf(max(until, largest(b.group.Quorum, b.unseen, second)))
}

// MissedUntilWith returns the least and the most that MissedUntil can be once some more witnesses are added.
func (b *Brackets) MissedUntilWith(more int) (least, most time.Time) {
	with := func(second uint32) time.Time {
		added := slices.Repeat([]uint32{second}, more)
		return (&Brackets{group: b.group, unseen: slices.Concat(b.unseen, added), earliest: slices.Concat(b.earliest, added)}).MissedUntil()
	}
	return with(0), with(math.MaxUint32)
}

// unsavedUntil returns a time before which the later side was not saved, or zero. The log key can show an old
// checkpoint, at any time, to all the witnesses that it left out of a quorum. With the liars, they are still short of one.
func (b *Brackets) unsavedUntil() time.Time {
	return timeOf(largest(b.group.Quorum, b.unseen, func(second uint32) uint32 { return second }))
}

// Sure returns a period that the log key and the liars together cannot move off the entry.
func (b *Brackets) Sure() Period { return between(b.unsavedUntil(), b.SeenBy()) }

// SureOnAnyBranch is Sure for marks that may be of other histories. The honest witnesses
// that the log key left out of a quorum and led onto one are, with the liars, still short of a quorum.
func (b *Brackets) SureOnAnyBranch() Period {
	return between(b.unsavedUntil(), timeOf(smallest(b.group.Quorum, b.next, secondOf)))
}

// between widens the start where the first witnesses saw an entry well before a quorum did.
func between(after, before time.Time) Period {
	if !before.IsZero() && after.After(before) {
		after = before
	}
	return Period{After: after, Before: before}
}

// Enclosing starts at an honest witness's time on the checkpoint before. That takes fewer
// witnesses than Sure does, but a witness that was shown an old checkpoint late can move it.
func (b *Brackets) Enclosing() Period {
	p := b.Sure()
	after := timeOf(largest(b.group.Credible(), b.last, secondOf))
	if p.Before.IsZero() || !after.After(p.Before) { // or else some were shown an old checkpoint late
		p.After = after
	}
	return p
}
