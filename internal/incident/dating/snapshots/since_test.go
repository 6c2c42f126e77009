package snapshots

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

const (
	rowsKept = 4 * clock.PageRows
	rowStep  = leastProbeStep / 4096
	longLog  = rowsKept * rowStep
)

type anyHead struct{}

func (anyHead) Size() uint64                          { return longLog }
func (anyHead) Contains(uint64, checkpoint.Hash) bool { return true }

// longClocks serves one witness, which has a row for each second, and counts the rows that it sends.
func longClocks(t *testing.T) (Options, *atomic.Int64) {
	chain, sent := trusttest.Found(t, trusttest.Founding(1, 1, 0)), new(atomic.Int64)
	var rows []clock.Row
	for n := range uint64(rowsKept) {
		rows = append(rows, clock.Row{Epoch: 1, Tree: checkpoint.Tree{Size: (n + 1) * rowStep}, Time: int64(n + 1)})
	}
	name := chain.Current().Config.Witnesses.Members[0].Name
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		q, _ := clock.ParseQuery(r.URL.Query())
		page := q.Select(rows)
		sent.Add(int64(len(page)))
		_, _ = w.Write(q.Sign(chain.ID(), page, trusttest.Key(name)))
	}))
	t.Cleanup(server.Close)
	client := cosign.NewClient(nil)
	t.Cleanup(client.Close)
	chain = chain.WithAddresses(trust.Addresses{Cosigners: map[string]string{name: server.URL}})
	return Options{Client: client, Chain: chain, Head: anyHead{}, Up: 1}, sent
}

func TestAnEarlierStartFetchesOnlyTheRowsThatAreLacking(t *testing.T) {
	o, sent := longClocks(t)
	whole := New(o).All(t.Context())
	o.Dir = t.TempDir()
	for _, step := range []struct{ from, most uint64 }{
		{longLog / 4 * 3, rowsKept/4 + 5}, {longLog / 8 * 7, 0}, {longLog / 2, rowsKept/2 + 5}, {0, rowsKept/4*3 + 5}, {0, 0},
	} {
		sent.Store(0)
		heard := New(o).Since(step.from).All(t.Context())
		if got := uint64(sent.Load()); got > step.most || !reflect.DeepEqual(heard.Around(step.from), whole.Around(step.from)) {
			t.Errorf("from entry %d, %d rows were sent, and it is dated %v", step.from, got, heard.Around(step.from).Sure())
		}
	}
	if !reflect.DeepEqual(New(o).All(t.Context()).Book, whole.Book) {
		t.Error("the parts do not add up to the whole")
	}
}

func TestATimeGivesTheSameIndexFromRecentRowsAlone(t *testing.T) {
	o, sent := longClocks(t)
	whole := New(o).All(t.Context())
	for _, second := range []int64{1, 7, 4096, 4097, 4098, 20_000, rowsKept, rowsKept + 9} {
		since := time.Unix(second, 0)
		wantFrom, wantUntil, wantErr := whole.IndexAt(since, longLog)
		sent.Store(0)
		from, until, err := New(o).Since(longLog).IndexAt(t.Context(), since, longLog)
		if from != wantFrom || until != wantUntil || (err == nil) != (wantErr == nil) {
			t.Errorf("second %d gives %d to %d (%v), and not %d to %d (%v)", second, from, until, err, wantFrom, wantUntil, wantErr)
		}
		if most := rowsKept - second + 4096 + 50; sent.Load() > most {
			t.Errorf("second %d took %d rows", second, sent.Load())
		}
	}
}

func TestALaterStartLeavesNoGapAmongTheRows(t *testing.T) {
	o, _ := longClocks(t)
	whole := New(o).All(t.Context())
	o.Dir = t.TempDir()
	// An earlier run kept the rows of a shorter log.
	early := New(o)
	w := early.witnesses[0]
	rows, err := o.Client.RowsBetween(t.Context(), w.from, o.Chain, 0, longLog/4)
	if err != nil {
		t.Fatal(err)
	}
	w.rows = rows
	early.save()
	New(o).Since(longLog / 4 * 3).All(t.Context())
	if got, want := New(o).All(t.Context()).Around(longLog/2), whole.Around(longLog/2); !reflect.DeepEqual(got, want) {
		t.Errorf("an entry between the two runs' rows is dated %v, want %v", got.Sure(), want.Sure())
	}
}
