package snapshots

import (
	"context"
	"reflect"
	"testing"

	"meridian.example/cadastre/internal/node/witness/clock"
)

func TestRowsThatWereAskedForAheadCrossOnceAndGiveTheSameDates(t *testing.T) {
	o, sent := longClocks(t)
	whole := New(o).All(t.Context())
	witness := o.Chain.Current().Config.Witnesses.Members[0]
	rows, err := o.Client.Rows(t.Context(), witness, o.Chain, 0)
	if err != nil {
		t.Fatal(err)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	const kept = rowsKept / 2
	for name, askAhead := range map[string]func(dir string) *Ahead{
		"all came":  func(dir string) *Ahead { return AskAhead(t.Context(), o.Client, o.Chain, dir) },
		"it failed": func(dir string) *Ahead { return AskAhead(ended, o.Client, o.Chain, dir) },
		"the head is newer": func(string) *Ahead {
			a, replied := new(Ahead), make(chan reply, 1)
			replied <- reply{rows: append([]clock.Row(nil), rows[kept-1:kept+10]...)}
			a.asked.Store(question{witness.Key, 1, endOf(rows[:kept])}, replied)
			return a
		},
	} {
		o.Dir = t.TempDir()
		earlier := New(o)
		earlier.witnesses[0].rows = rows[:kept]
		earlier.save()
		sent.Store(0)
		later := o
		later.Ahead = askAhead(o.Dir)
		if heard := New(later).All(t.Context()); sent.Load() > rowsKept-kept+5 || !reflect.DeepEqual(heard.Book, whole.Book) {
			t.Errorf("%s: %d rows were sent for the %d that were lacking, or the dates differ", name, sent.Load(), rowsKept-kept)
		}
	}
}
