package snapshots

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// readerOf serves 7 witnesses, with a quorum of 5, in an epoch that does not escrow. One that has no rows fails.
func readerOf(t *testing.T, rowsOf func(witness int) []clock.Row) func(indexes ...uint64) []dating.Period {
	chain, addresses := trusttest.Found(t, trusttest.Founding(7, 5, 0)), trust.Addresses{Cosigners: map[string]string{}}
	for i, member := range chain.Current().Config.Witnesses.Members {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if rows := rowsOf(i); rows != nil {
				q, _ := clock.ParseQuery(r.URL.Query())
				_, _ = w.Write(q.Sign(chain.ID(), q.Select(rows), trusttest.Key(member.Name)))
			}
		}))
		t.Cleanup(server.Close)
		addresses.Cosigners[member.Name] = server.URL
	}
	reader := NewReader()
	t.Cleanup(reader.Close)
	reader.limit = time.Hour // so that a busy machine silences nobody
	return func(indexes ...uint64) []dating.Period {
		return reader.Periods(t.Context(), chain.WithAddresses(addresses), indexes)
	}
}

func rowsUpTo(size uint64, second int64) []clock.Row {
	return []clock.Row{{Epoch: 1, Tree: checkpoint.Tree{Size: 5}, Time: 50}, {Epoch: 1, Tree: checkpoint.Tree{Size: size}, Time: second, Adjacent: true}}
}

// The log key strands two honest witnesses on a long branch, and two liars say that they are on it too.
func TestABranchThatFewSignedDoesNotBackdateAnEntry(t *testing.T) {
	const saved = 900
	periods := readerOf(t, func(witness int) []clock.Row {
		if witness < 4 {
			return rowsUpTo(1000, 100)
		}
		return rowsUpTo(20, saved)
	})(10)
	if len(periods) != 1 || periods[0].Before.Unix() != saved {
		t.Errorf("an entry that was saved at %d is dated %v", saved, periods)
	}
}

func TestAReaderAsksASilentWitnessOnce(t *testing.T) {
	var asked atomic.Int32
	periods := readerOf(t, func(witness int) []clock.Row {
		if witness < 2 {
			asked.Add(1)
			return nil
		}
		return rowsUpTo(20, 900)
	})
	for range 2 {
		if got := periods(make([]uint64, 3*clock.MaxAround)...); len(got) != 3*clock.MaxAround {
			t.Errorf("it dated %d entries", len(got))
		}
	}
	if asked.Load() > 2 {
		t.Errorf("two silent witnesses were asked %d times", asked.Load())
	}
}
