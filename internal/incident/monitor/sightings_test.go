package monitor

import (
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestFreshCosignaturesTellAnIdleLogFromAStalledRound(t *testing.T) {
	r, expiry := servertest.New(t), time.Now().Add(time.Hour)
	seller, buyer := r.Member("ALICE", "10.1.0.0/16"), r.Member("BOB", "10.2.0.0/16")
	index := uint64(r.View().Tree.N)
	r.Do(&entry.Transfer{From: seller, To: buyer, Range: servertest.Range("10.1.0.0/24"), Expires: uint64(expiry.Unix())}, "ALICE", "BOB", "registrar")
	entries, err := r.Entries(0, int(r.View().Tree.N))
	logtest.Must(t, err)
	result, err := replay.Run(t.Context(), replay.Job{Size: uint64(len(entries)), Epochs: r.Trust.Effects(), NewReader: replay.ReaderOf(0, entries)})
	logtest.Must(t, err)
	for name, c := range map[string]struct {
		// So many checkpoints are seen after the expiry, without the sale and with it.
		without, with int
		alarms        bool
	}{
		"idle":                      {surelyIdle, 0, true},
		"idle, and the sale is old": {surelyIdle, 100, true},
		"stalled":                   {3, 100, false},
	} {
		var s sightings
		for i := -100; i < c.without+c.with; i++ {
			seen := sighting{index, expiry.Add(time.Duration(i+1) * staleEvery)}
			if i >= c.without {
				seen.size = result.Size
			}
			for range surelyIdle { // each source shows it
				s.add(seen)
			}
		}
		if found := s.firstLapsed(result, 0); (found != nil) != c.alarms {
			t.Errorf("%s: it finds %+v", name, found)
		}
	}
}
