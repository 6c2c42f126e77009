package dating_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/trusttest"
)

func row(size uint64, second int64) clock.Row {
	return clock.Row{Tree: checkpoint.Tree{Size: size}, Time: second, Epoch: 1}
}

func adjacent(size uint64, second int64) clock.Row {
	r := row(size, second)
	r.Adjacent = true
	return r
}

func at(second int64) time.Time { return time.Unix(second, 0).UTC() }

// book has the rows of so many of 40 witnesses, with a quorum of 25.
func book(answering int, rows func(witness int) []clock.Row) dating.Book {
	k := dating.Book{Group: trusttest.Group("witness", 40, 25)}
	for i := range answering {
		k.Witnesses = append(k.Witnesses, dating.Marks(rows(i), func(clock.Row) bool { return true }))
	}
	return k
}

// The log key leaves 15 witnesses out of a round, and later shows them the one before it. Nine others lie to match.
func TestAnOldCheckpointThatIsShownLateDoesNotPostdateATheft(t *testing.T) {
	const theft, saved = 10, 100
	for name, retained := range map[string]clock.Row{"at once": adjacent(theft+1, saved), "thinned": row(theft+1, 900)} {
		c := book(40, func(i int) []clock.Row {
			if i < 15+9 {
				return []clock.Row{row(theft, 500), adjacent(theft+1, 1000)}
			}
			return []clock.Row{row(theft, saved-5), retained}
		}).Calendar(theft + 1)
		if first, end := c.Between(at(1), at(2*saved)); first > theft || end <= theft {
			t.Errorf("%s: the window has entries %d to %d, and dates the theft %v", name, first, end, c.When(theft))
		}
	}
}

func TestAWitnessThatWasAwayDoesNotWidenTheWindowOfABareQuorum(t *testing.T) {
	c := book(25, func(i int) []clock.Row {
		if i == 0 {
			return []clock.Row{row(10, 100), adjacent(40, 400)}
		}
		return []clock.Row{row(10, 100), adjacent(20, 200), adjacent(30, 300), adjacent(40, 400)}
	}).Calendar(40)
	if first, end := c.Between(time.Time{}, at(250)); first != 0 || end != 20 {
		t.Errorf("until 250, it selects the entries from %d to %d: %v", first, end, c)
	}
}

func TestMarksOfADeadBranchAreDropped(t *testing.T) {
	rows := []clock.Row{row(1, 1), adjacent(2, 2), adjacent(3, 3), adjacent(4, 50)}
	rows[3].Epoch = 2
	k := dating.Book{Group: trusttest.Group("witness", 1, 1)}
	k.Witnesses = append(k.Witnesses, dating.Marks(rows, func(r clock.Row) bool { return r.Epoch == 2 || r.Tree.Size == 1 }))
	if got := k.Around(2).Sure(); got != (dating.Period{After: at(1), Before: at(50)}) {
		t.Errorf("entry 2 is dated %v", got)
	}
}

// Rounds are saved by random quorums, 9 witnesses say what they like, and all thin at random.
func TestEveryEntryWasSavedInItsPeriodWhoeverAnswers(t *testing.T) {
	const rounds, liars = 30, 9
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows := make([][]clock.Row, 40)
		thinned := make([]bool, 40)
		for round := range uint64(rounds) {
			for _, i := range random.Perm(40)[:25+random.IntN(16)] {
				r := row(10*(round+1), int64(100*(round+1)))
				r.Adjacent = !thinned[i]
				if i < liars {
					r.Time, r.Adjacent = random.Int64N(100*rounds), true
				}
				if thinned[i] = random.IntN(4) == 0; !thinned[i] {
					rows[i] = append(rows[i], r)
				}
			}
		}
		order := random.Perm(40)
		few := book(19+random.IntN(21), func(i int) []clock.Row { return rows[order[i]] })
		all := book(40, func(i int) []clock.Row { return rows[i] })
		calendars := []dating.Calendar{few.Calendar(10 * rounds), all.Calendar(10 * rounds)}
		for index := uint64(0); index < 10*rounds; index += 3 {
			saved := at(int64(100 * (index/10 + 1)))
			wide, narrow := few.Around(index).Sure(), all.Around(index).Sure()
			for _, p := range []dating.Period{wide, narrow, few.Around(index).Enclosing(), calendars[0].When(index), calendars[1].When(index)} {
				if p.After.After(saved) || !p.Before.IsZero() && p.Before.Before(saved) {
					t.Fatalf("seed %d: entry %d was saved at %v, and is dated %v", seed, index, saved, p)
				}
			}
			if narrow.After.Before(wide.After) || !wide.Before.IsZero() && narrow.Before.After(wide.Before) {
				t.Fatalf("seed %d: more witnesses widened %v to %v", seed, wide, narrow)
			}
			if from, _, err := few.IndexAt(saved, 10*rounds); err == nil && from > index {
				t.Fatalf("seed %d: a theft since %v starts at %d, after entry %d", seed, saved, from, index)
			}
		}
	}
}

func TestLiarsCannotMakeTheCalendarLong(t *testing.T) {
	var dense []clock.Row
	for size := range uint64(1000) {
		dense = append(dense, row(size+1, int64(size)))
	}
	c := book(19, func(i int) []clock.Row {
		if i < 9 {
			return dense
		}
		return []clock.Row{row(500, 100), row(1000, 200)}
	}).Calendar(1000)
	if !slices.EqualFunc(c, []uint64{500, 1000}, func(s dating.Stretch, end uint64) bool { return s.End == end }) {
		t.Errorf("%d stretches", len(c))
	}
}

// Six years, as 40 witnesses retain them.
func BenchmarkCalendar(b *testing.B) {
	const n = 68_000
	rows := make([]clock.Row, n)
	for i := range rows {
		rows[i] = row(uint64(i+1)*9000, int64(i+1)*3600)
	}
	k := book(40, func(int) []clock.Row { return rows })
	for b.Loop() {
		k.Calendar(n * 9000)
	}
}
