package explain

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

func TestAnEmptySelectionDoesNotMoveATheftToTheHead(t *testing.T) {
	key, from := sig.PublicKey{1}, uint64(10)
	ruling := ruling.Draft{Stolen: []ruling.DraftTheft{{Key: key, From: &from, Except: []uint64{12}}}}
	_, err := (&Drafter{rule: Stolen, ruling: &ruling, size: 100}).Amend(&Acts{selection: Selection{Key: key}})
	if theft := ruling.Stolen[0]; err == nil || *theft.From != 10 || len(theft.Except) != 1 {
		t.Errorf("the theft is from %d, except %v: %v", *theft.From, theft.Except, err)
	}
}

// calendarOf dates entries that were each cosigned at some second, by witnesses that have kept only some of those rows.
func calendarOf(seconds []int64, isKept func() bool) dating.Calendar {
	rows := []clock.Row{{Time: 1, Epoch: 1}}
	for i, second := range seconds {
		if size := uint64(i + 1); isKept() || i == len(seconds)-1 {
			rows = append(rows, clock.Row{Tree: checkpoint.Tree{Size: size}, Time: second, Epoch: 1, Adjacent: rows[len(rows)-1].Tree.Size == size-1})
		}
	}
	marks := dating.Marks(rows, func(clock.Row) bool { return true })
	return dating.Book{Group: trusttest.Group("witness", 4, 3), Witnesses: slices.Repeat([][]dating.Mark{marks}, 4)}.Calendar(uint64(len(seconds)))
}

func TestARuleByTimesNamesJustTheChangesWithinThemOrIsRefused(t *testing.T) {
	key, dice := sig.GenerateKey(), rand.New(rand.NewPCG(1, 0))
	seconds := []int64{100, 110, 120, 130, 140, 150, 160, 170}
	c, newReader := caseOf(slices.Repeat([][]byte{signed(&entry.AddNumbers{Range: *block("192.0.2.0/24")}, key)}, len(seconds)))
	for round := range 300 {
		isThinned := round%3 > 0
		c.Calendar = calendarOf(seconds, func() bool { return !isThinned || dice.IntN(2) == 0 })
		since := 95 + 5*dice.Int64N(14)
		until := since + 10 + 5*dice.Int64N(8)
		rule, decision := Except, findings.Keep
		if round%2 == 0 {
			rule, decision = Void, findings.Void
		}
		draft := ruling.Draft{Stolen: []ruling.DraftTheft{{Key: key.Public(), From: new(uint64(0))}}}
		drafter := c.NewDrafter(rule, &draft)
		acts, err := c.Signed(t.Context(), state.Empty(), Log{NewReader: newReader}, Selection{Key: key.Public(), Since: time.Unix(since, 0), Until: time.Unix(until, 0)}, drafter.Add)
		if err == nil {
			_, err = drafter.Amend(acts)
		}
		if err != nil && !isThinned {
			t.Fatalf("from %d to %d, with every checkpoint kept: %v", since, until, err)
		}
		for index, second := range seconds {
			if isNamed := draft.Decisions()[uint64(index)] == decision; isNamed != (err == nil && since <= second && second <= until) {
				t.Fatalf("--rule %s from %d to %d names the change of second %d: %t, with the error %v", rule, since, until, second, isNamed, err)
			}
		}
	}
}
