package ruling

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A keeper is a real witness, beside the rows that it would show if it never thinned any.
type keeper struct {
	t     *testing.T
	dir   string
	chain *trust.Chain
	log   tt.Log
	store *witness.Store
	whole []clock.Row
}

func (k *keeper) must(err error) {
	if k.t.Helper(); err != nil {
		k.t.Fatal(err)
	}
}

func (k *keeper) restart() {
	if k.store != nil {
		k.must(k.store.Close())
	}
	var err error
	k.store, err = witness.OpenSimulated(k.dir, tt.Key("witness-0"), k.chain)
	k.must(err)
}

func (k *keeper) cosign(second int64) {
	e, old := k.chain.Current(), k.store.State().Last.Size
	size, sign := max(old+1, 10), tt.Sign
	if e.Escrows() {
		sign = tt.Escrow
	}
	_, err := k.store.Add(gate.Request{Old: old, Proof: k.log.Proof(old, size), Signed: sign(e, k.log.Tree(size))}, time.Unix(second, 0))
	k.must(err)
	k.whole = append(k.whole, clock.Row{Epoch: 1, Tree: checkpoint.Tree{Size: size}, Time: second, Adjacent: len(k.whole) > 0})
}

func (k *keeper) rows(q clock.Query) []clock.Row {
	page, err := k.store.Clock(q)
	k.must(err)
	rows, err := q.Open(k.chain.ID(), page, tt.Key("witness-0").Public())
	k.must(err)
	return rows
}

// compare dates a sale in each of the first rounds, with expiries near and far, by the whole rows and by those retained.
func (k *keeper) compare(rounds int, random *rand.Rand) {
	bookOf := func(rows []clock.Row) dating.Book {
		return dating.Book{Group: k.chain.Current().Config.Witnesses, Witnesses: [][]dating.Mark{dating.Marks(rows, func(clock.Row) bool { return true })}}
	}
	whole, paged := bookOf(k.whole), bookOf(k.rows(clock.Query{Epoch: 1}))
	var asked []uint64
	for _, row := range k.whole[1:rounds] {
		if random.IntN(rounds) < 100 {
			asked = append(asked, row.Tree.Size-1)
		}
	}
	around := bookOf(k.rows(clock.Query{Epoch: 1, Around: asked}))
	const margin = int64(rules.LapseMargin / time.Second)
	for _, row := range k.whole[1:rounds] {
		index, books := row.Tree.Size-1, []dating.Book{paged}
		if slices.Contains(asked, index) {
			books = append(books, around)
		}
		for _, left := range []int64{margin, -margin, margin + random.Int64N(1e6), -margin - random.Int64N(1e6), random.Int64N(2*margin) - margin} {
			op := &entry.Transfer{Expires: uint64(row.Time + left)}
			want := timingIn(op, whole.Around(index))
			for _, book := range books {
				// No bounded record can place every entry to the second, so a sale that is close to its expiry may be only listed.
				if got := timingIn(op, book.Around(index)); got != want && (got != perhapsLate || max(left, -left) >= margin) {
					k.t.Fatalf("after %d rounds, the sale at entry %d, with %d s left, has the timing %d, and had %d", len(k.whole), index, left, got, want)
				}
			}
		}
	}
}

func TestThinningChangesNoVerdictOnASale(t *testing.T) {
	testenv.Slow(t)
	for seed, kind := range []string{"voting", "not voting"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			const rounds = 1500
			random, founding := rand.New(rand.NewPCG(uint64(seed), 5)), tt.Founding(1, 1, 0)
			founding.V2 = kind == "voting"
			k := &keeper{t: t, dir: t.TempDir(), chain: tt.Found(t, founding), log: tt.NewLog(20_000, 0)}
			k.restart()
			defer func() { k.must(k.store.Close()) }()
			now := int64(1_800_000_000)
			for range rounds {
				longest := []int64{2, 2, 30, 150, 1500, 4000, 8000, 500_000}
				now += random.Int64N(longest[random.IntN(len(longest))])
				if k.cosign(now); random.IntN(20) == 0 {
					k.restart()
				}
			}
			for round := range 9000 { // these flush one tier after another
				if now += 600; round%1000 == 0 {
					k.compare(rounds, random)
				}
				k.cosign(now)
			}
			k.compare(rounds, random)
		})
	}
}
