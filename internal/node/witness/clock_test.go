package witness_test

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// serveStore serves a store's shared calls.
func serveStore(t testing.TB, store *witness.Store) trust.Cosigner {
	server := httptest.NewServer(witness.NewPort(witness.UploadRoom, witness.Routes(store)))
	t.Cleanup(server.Close)
	w := store.Chain().Current().Config.Witnesses.Members[0]
	w.URL = server.URL
	return w
}

func sizesOf(rows []clock.Row) (sizes []uint64) {
	for _, r := range rows {
		sizes = append(sizes, r.Tree.Size)
	}
	return sizes
}

func TestClockGivesEveryRowOverManyPages(t *testing.T) {
	testenv.Slow(t)
	const hours, dead = clock.PageRows + 500, 300
	founding := tt.Found(t, tt.Founding(1, 1, 0))
	l, branch := tt.NewLog(20*hours, 20*hours), tt.NewLog(2*dead, 10)
	store, err := witness.OpenSimulated(t.TempDir(), tt.Key("witness-0"), founding)
	must(t, err)
	defer store.Close()
	grow := func(chain *trust.Chain, l tt.Log, size uint64, hour int) {
		_, err := store.Add(request(chain, l, store.State().Last.Size, size), time.Unix(int64(3600*(hour+1)), 0))
		must(t, err)
	}
	for size := range uint64(dead) {
		grow(founding, branch, 10+size, 0)
	}
	chain := tt.Extend(t, founding, tt.Recovery(founding.Current(), l.Tree(10)))
	must(t, store.Learn(trust.Bundle{Records: chain.Records(1)}))
	want := []uint64{10}
	for hour := range hours { // some days are far busier than the rest
		want = append(want, want[hour]+1+30*uint64(hour/400%5/4))
		grow(chain, l, want[hour+1], hour)
	}
	for _, skip := range []int{0, hours - 300} {
		rows, err := client.Rows(t.Context(), serveStore(t, store), chain, want[skip]*uint64(min(skip, 1)))
		if err != nil || !slices.Equal(sizesOf(rows), want[skip:]) {
			t.Fatalf("from row %d: %d rows, want %d: %v", skip, len(rows), len(want[skip:]), err)
		}
		if last := rows[len(rows)-1]; last.Time != 3600*hours || last.Tree != l.Tree(want[hours]) || !last.Adjacent {
			t.Errorf("the last row is %+v", last)
		}
		const inFinerTiers = 8640 / 2 // there each follows a quiet spell, and takes two slots
		if skip == 0 && slices.ContainsFunc(rows[:hours-inFinerTiers], func(r clock.Row) bool { return r.Adjacent }) {
			t.Error("a row of the hours claims that nothing is missing before it")
		}
		const atTheEdge = 5 // the ring's oldest slots claim nothing
		if slices.ContainsFunc(rows[max(1, len(rows)-inFinerTiers+atTheEdge):], func(r clock.Row) bool { return !r.Adjacent }) {
			t.Error("a row after a quiet spell is not adjacent")
		}
	}
}

func TestRowsAreAdjacentOnlyWhereNothingWasLost(t *testing.T) {
	chain, dir := escrowing(t), t.TempDir()
	open := func() *witness.Store {
		store, err := witness.OpenSimulated(dir, tt.Key("witness-0"), chain)
		must(t, err)
		return store
	}
	store := open()
	cosign := func(size uint64, second int64) {
		_, err := store.Advance(escrowed(chain.Current(), log, size), time.Unix(second, 0))
		must(t, err)
	}
	cosign(1, 10)
	cosign(2, 70) // the minute's first, which the next replaces in the first tier
	cosign(3, 70)
	latest, err := os.ReadFile(filepath.Join(dir, "latest"))
	must(t, err)
	cosign(4, 75)
	cosign(5, 80)
	must(t, store.Close())
	must(t, os.WriteFile(filepath.Join(dir, "latest"), latest, 0o644)) // a power cut
	store = open()
	defer store.Close()
	cosign(6, 90)
	rows, err := client.Rows(t.Context(), serveStore(t, store), chain, 0)
	must(t, err)
	all := sizesOf(rows)
	adjacent := sizesOf(slices.DeleteFunc(rows, func(r clock.Row) bool { return !r.Adjacent }))
	if !slices.Equal(all, []uint64{1, 2, 3, 5, 6}) || !slices.Equal(adjacent, []uint64{2, 3, 6}) {
		t.Errorf("of the rows %v, %v are adjacent", all, adjacent)
	}
}

func TestClockAnswersOnlyTheQuestionThatItSigned(t *testing.T) {
	chain, nodes := running(t)
	n := nodes[0]
	for size := uint64(20); size <= 60; size += 10 {
		_, err := n.Witness.Store().Add(request(chain, log, size-10, size), time.Now().Add(time.Duration(size)*time.Second)) // one a second is retained
		must(t, err)
	}
	q := clock.Query{Epoch: 1, Around: []uint64{55, 5, 20}}
	if rows, err := client.Clock(t.Context(), n.Cosigner, chain, q); err != nil || !slices.Equal(sizesOf(rows), []uint64{10, 20, 30, 50, 60}) {
		t.Errorf("%v: %v", sizesOf(rows), err)
	}
	page, err := n.Witness.Store().Clock(clock.Query{Epoch: 1, From: 40})
	must(t, err)
	if _, err := (clock.Query{Epoch: 1}).Open(chain.ID(), page, n.Key); err == nil {
		t.Error("a later page passed for the first")
	}
	for _, query := range []string{"from=x", "around=-1", strings.Repeat("around=1&", clock.MaxAround+1)} {
		if reply := call(n.Witness.Handler(), "GET", "/clock?"+query, nil); reply.Code != http.StatusBadRequest {
			t.Errorf("%.20s: %d", query, reply.Code)
		}
	}
}

func FuzzParseRows(f *testing.F) {
	f.Add(clock.AppendRows(nil, []clock.Row{{Tree: log.Tree(1), Epoch: 1}, {Tree: log.Tree(2), Epoch: 2, Time: 5, Adjacent: true}}))
	f.Fuzz(func(t *testing.T, page []byte) {
		if rows, err := clock.ParseRows(page); err == nil && !slices.Equal(clock.AppendRows(nil, rows), page) {
			t.Fatal("the rows have two spellings")
		}
	})
}

func FuzzAQueryOfTheClockSurvivesItsText(f *testing.F) {
	f.Add(clock.Query{Epoch: 2, From: 1, Around: []uint64{0, 7}}.String())
	rows := []clock.Row{{Tree: log.Tree(1), Epoch: 1}, {Tree: log.Tree(2), Epoch: 2}}
	f.Fuzz(func(t *testing.T, text string) {
		values, _ := url.ParseQuery(text) // a server, too, goes on with the pairs that are well formed
		q, err := clock.ParseQuery(values)
		if err != nil {
			return
		}
		values, _ = url.ParseQuery(q.String())
		if again, err := clock.ParseQuery(values); err != nil || !reflect.DeepEqual(q, again) {
			t.Errorf("%v came back as %v: %v", q, again, err)
		}
		if selected := q.Select(rows); len(selected) > len(rows) {
			t.Errorf("%v selects %d of %d rows", q, len(selected), len(rows))
		}
	})
}
