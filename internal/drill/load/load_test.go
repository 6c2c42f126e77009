package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/populate"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPercentilesAreNeverFlattering(t *testing.T) {
	random, h := rand.New(rand.NewPCG(1, 1)), new(histogram)
	all := make([]time.Duration, 10_000)
	for i := range all {
		all[i] = time.Duration(random.Int64N(1 << random.IntN(36)))
		h.add(all[i], 1)
	}
	slices.Sort(all)
	for q, at := range map[float64]int{0.5: 4999, 0.99: 9899, 1: 9999} {
		if got, want := h.quantile(q), all[at].Seconds()*1000; got < want || got > want*1.01+0.001 {
			t.Errorf("quantile %v is %v ms, and should be %v", q, got, want)
		}
	}
}

func TestOneStallCountsAgainstTheRequestsBehindIt(t *testing.T) {
	got := Offer(t.Context(), 1000, 1, 100*time.Millisecond, time.Minute, func(_ context.Context, n uint64) error {
		if n == 0 {
			time.Sleep(300 * time.Millisecond)
		}
		return nil
	})
	if got.P50 < 200 || got.PerSecond > 400 {
		t.Errorf("%+v", got)
	}
}

func TestQuickFailuresCountAsSlow(t *testing.T) {
	got := Offer(t.Context(), 1000, 4, 50*time.Millisecond, time.Minute, func(context.Context, uint64) error { return errors.New("no") })
	if got.P50 < 60_000 || got.Failed != 50 || got.PerSecond != 0 {
		t.Errorf("%+v", got)
	}
}

func TestOnRealNodes(t *testing.T) {
	testenv.Slow(t)
	dir := t.TempDir()
	manifest, err := populate.Manifest(1500, 60, 1)
	must(t, err)
	must(t, manifest.Save(filepath.Join(dir, "manifest")))
	nodes, err := cluster.Up(t.Context(), cluster.Options{
		Dir: filepath.Join(dir, "cluster"), Replicas: 1, Witnesses: 3, Mirrors: 1, Imports: []string{filepath.Join(dir, "manifest")},
	})
	must(t, err)
	defer func() { must(t, nodes.Down()) }()
	c, err := client.Open(nodes.Trust, client.Options{Dir: filepath.Join(dir, "client"), Timeout: time.Minute})
	must(t, err)
	trustees, err := cluster.ReadKeys(nodes.Keys.Trustees...)
	must(t, err)

	t.Run("runs repeat without refusals or false alarms", func(t *testing.T) {
		for _, bulk := range []int{1, 20} {
			r, err := Run(t.Context(), c, Options{
				Lookups: 2000, Updates: 400, BulkLookups: bulk, BulkUpdates: bulk,
				Duration: time.Second, Timeout: time.Minute, Seed: 1, Trustees: trustees, OnlyPopulated: true,
			})
			must(t, err)
			if r.LookupsAnswered != 2000 || r.UpdatesSaved != 400 || r.WrongAnswers != 0 || r.Records != 1600 || r.Holders != 60 {
				t.Errorf("%+v", r)
			}
		}
	})
	t.Run("updates that go out late are not made unknown", func(t *testing.T) {
		r := &run{
			Options: Options{Updates: 1, BulkUpdates: 1, Timeout: time.Minute, Seed: 1, Trustees: trustees}, client: c,
			reasons: map[string]int{}, began: time.Now().Add(-time.Hour), seconds: make([]second, 2*time.Hour/time.Second),
		}
		must(t, r.prepare(t.Context()))
		send := r.newWriter()
		for n, left := range []time.Duration{-time.Second, time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond, r.Timeout} {
			send(t.Context(), uint64(n), time.Now().Add(left-r.Timeout))
		}
		if saved, unsent := r.saves.total(), r.unsent.Load(); saved == 0 || unsent == 0 || saved+unsent != 5 {
			t.Errorf("of 5 updates, %d were saved and %d unsent: %v", saved, unsent, r.reasons)
		}
	})
	t.Run("proven but wrong answers are caught", func(t *testing.T) { spoilAnswers(t, c) })
	t.Run("runs go on after a ruling that one of their keys was stolen", func(t *testing.T) {
		holder, err := c.Find(t.Context(), "MEMBER-1")
		must(t, err)
		recoverUnder(t, nodes, fmt.Sprintf(`{"stolen": [{"key": "%s", "from": 0}]}`, holder.Holder.Contacts[0].Key))
		r, err := Run(t.Context(), c, Options{Lookups: 200, Updates: 200, Duration: time.Second, Timeout: time.Minute, Seed: 1, Trustees: trustees, OnlyPopulated: true})
		must(t, err)
		if r.LookupsAnswered != 200 || r.UpdatesSaved != 200 || r.WrongAnswers != 0 {
			t.Errorf("%+v", r)
		}
	})
	t.Run("a registry that may be real is not written to", func(t *testing.T) {
		registrars, err := cluster.ReadKeys(nodes.Keys.Registrars...)
		must(t, err)
		setup := entry.Setup{Contacts: []entry.Contact{{Key: registrars[0].Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1}
		enrolment, err := c.Do(t.Context(), &entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "REAL"), Setup: setup, LastResort: true}, registrars)
		must(t, err)
		enrolled, err := entry.ParseChange(enrolment.Entry)
		must(t, err)
		as, err := number.Parse("AS4199999999")
		must(t, err)
		for _, op := range []entry.Op{&entry.AddNumbers{Range: as}, &entry.Transfer{From: entry.Pool, To: enrolled.ID(), Range: as}} {
			_, err = c.Do(t.Context(), op, registrars)
			must(t, err)
		}
		before := c.Head().Number
		_, err = Run(t.Context(), c, Options{Updates: 10, Duration: time.Second, Timeout: time.Minute, Trustees: trustees, OnlyPopulated: true})
		if err == nil || !strings.Contains(err.Error(), "--write-to") || c.Head().Number != before {
			t.Errorf("got %v, and the log went from %s to %s", err, before, c.Head().Number)
		}
	})
}

func recoverUnder(t *testing.T, nodes *cluster.Cluster, ruling string) {
	t.Helper()
	dir := filepath.Join(nodes.Dir, "recovery")
	must(t, os.WriteFile(dir+".json", []byte(ruling), 0o644))
	binary, err := nodes.Binary(t.Context())
	must(t, err)
	logKey, _, err := nodes.NewKey("second-log")
	must(t, err)
	registrar, _, err := nodes.NewKey("second-registrar")
	must(t, err)
	must(t, nodes.Stop(nodes.Replicas...))
	args := []string{
		"recover", "--trust", nodes.Trust, "--dir", dir, "--source", nodes.Replicas[0].Dir, "--ruling", dir + ".json", "--log-key", logKey, "--pool-key", registrar,
	}
	for _, key := range nodes.Keys.Trustees {
		args = append(args, "--trustee-key", key)
	}
	if out, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	must(t, nodes.ReplaceReplicas(t.Context(), filepath.Join(dir, "seed"), logKey))
	must(t, nodes.WaitServing(t.Context()))
	nodes.Keys.Registrars = []string{registrar}
}

func spoilAnswers(t *testing.T, c *client.Client) {
	cat, err := survey(t.Context(), c)
	must(t, err)
	plain := func(a *state.Answer) bool {
		return len(a.Records) > 0 && a.Next == nil && !slices.ContainsFunc(a.Records, func(r state.Record) bool { return ignored(&r) })
	}
	// Each spoils the answers that it applies to, and says whether it did.
	spoilers := map[string]func(a *state.Answer) bool{
		"a record is missing": func(a *state.Answer) bool { return plain(a) && do(func() { a.Records = a.Records[1:] }) },
		"a record is added": func(a *state.Answer) bool {
			return plain(a) && do(func() { a.Records = append(a.Records, a.Records[0]) })
		},
		"a field differs": func(a *state.Answer) bool { return plain(a) && do(func() { a.Records[0].Fields["descr"] += "." }) },
		"the order differs": func(a *state.Answer) bool {
			return plain(a) && a.Records[0].Range != a.Records[len(a.Records)-1].Range && do(func() { slices.Reverse(a.Records) })
		},
		"another holds it": func(a *state.Answer) bool { return a.Holding != nil && do(func() { a.Holding.Holder[0]++ }) },
		"another is meant": func(a *state.Answer) bool {
			return a.Query.Kind == state.QueryHolder && do(func() { a.Holder.ID[0]++ })
		},
		"a holding is lost": func(a *state.Answer) bool {
			return a.Query.Kind == state.QueryHoldings && do(func() { a.Holdings = a.Holdings[1:] })
		},
		"a saved edit is lost": func(a *state.Answer) bool {
			return plain(a) && do(func() {
				i, _ := cat.find(a.Records[0].Name)
				cat.saved[i].Store(uint64(newMark(a.Records[0].Index+1, 0)))
			})
		},
	}
	m, d, kinds := newMix(cat, 7, false), newDice(), map[state.QueryKind]int{}
	for _, name := range slices.Sorted(maps.Keys(spoilers)) {
		spoiled := 0
		for n := range 600 {
			d.reset(uint64(len(name)), uint64(n))
			q := m.question(d)
			a, err := c.Lookup(t.Context(), q.Query)
			must(t, err)
			must(t, cat.judge(q, a.Answer, a.Head.Tree.Size))
			if kinds[q.Kind]++; spoilers[name](a.Answer) {
				if spoiled++; cat.judge(q, a.Answer, a.Head.Tree.Size+1) == nil {
					t.Fatalf("%s, and the answer to %s passes", name, q)
				}
			}
			clear(cat.saved)
		}
		if spoiled == 0 {
			t.Errorf("no answer in which %s", name)
		}
	}
	if len(kinds) != int(state.QueryMeta) {
		t.Errorf("the mix lacks a kind of lookup: %v", kinds)
	}
}

func do(f func()) bool { f(); return true }
