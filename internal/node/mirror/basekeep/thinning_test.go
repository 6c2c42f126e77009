package basekeep

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// clocks answers for each witness, by its name, with a row for each day of a log that grows by an entry a day.
type clocks struct {
	chain *trust.Chain
	// liar says that all was logged years ago.
	liar string
}

func (c clocks) RoundTrip(r *http.Request) (*http.Response, error) {
	const days = 300
	var rows []clock.Row
	for size := 1; size <= days; size++ {
		at := time.Now().Add(time.Duration(size-days)*24*time.Hour - time.Hour)
		if r.URL.Host == c.liar {
			at = at.AddDate(-3, 0, 0)
		}
		rows = append(rows, clock.Row{Tree: checkpoint.Tree{Size: uint64(size)}, Time: at.Unix(), Epoch: 1, Adjacent: true})
	}
	q, err := clock.ParseQuery(r.URL.Query())
	w := httptest.NewRecorder()
	_, _ = w.Write(q.Sign(c.chain.ID(), q.Select(rows), tt.Key(r.URL.Host)))
	return w.Result(), err
}

func TestALyingWitnessMakesNoBaseOld(t *testing.T) {
	chain, urls := founded(t), map[string]string{}
	for _, w := range chain.Current().Config.Witnesses.Members {
		urls[w.Name] = "http://" + w.Name
	}
	chain = chain.WithAddresses(trust.Addresses{Cosigners: urls})
	client := cosign.NewClientOver(&http.Client{Transport: clocks{chain, "witness-0"}})
	if old := OldUpTo(t.Context(), client, chain, []uint64{7, 100, 101, 300}); old != 100 {
		t.Errorf("the bases up to %d are old", old)
	}
}

// A sitting every 90 days for twenty years, at the largest rate and on a registry that hardly changes.
func TestThinningKeepsAStartForEveryRecentRuling(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, daily := range []uint64{273_800, 3} {
		var vouched, kept []uint64
		for day := uint64(90); day < 20*365; day += 90 {
			had := len(vouched)
			for size := (day-90)*daily/bases.Stride*bases.Stride + bases.Stride; size < day*daily; size += bases.Stride {
				vouched = append(vouched, size)
			}
			vouched = append(vouched, day*daily+random.Uint64N(daily))
			slices.Sort(vouched)
			for _, today := range []uint64{day, day + 89} {
				horizon := (today - min(today, 200)) * daily
				before := slices.Concat(kept, vouched[had:])
				kept = Thin(vouched, horizon)
				start, _ := slices.BinarySearch(vouched, horizon+1)
				if needed := vouched[max(start, 1)-1:]; len(kept) > 64 || len(kept) < len(needed) || !slices.Equal(kept[len(kept)-len(needed):], needed) {
					t.Fatalf("on day %d it keeps %v, and a ruling may need %v", today, kept, needed)
				}
				if slices.ContainsFunc(kept, func(size uint64) bool { return !slices.Contains(before, size) }) {
					t.Fatalf("on day %d it wants %v, and had only %v", today, kept, before)
				}
			}
		}
	}
}
