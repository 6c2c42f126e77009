package ruling

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// Each sale has a round to itself, and rounds stall at random. An honest leader admits a sale while two rounds before its own are open.
func TestNoStallMakesAnHonestSaleRaiseAnAlarm(t *testing.T) {
	const sales = 12
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1))
		savedAt := []uint64{10}
		for range sales + 3 {
			savedAt = append(savedAt, savedAt[len(savedAt)-1]+1+random.Uint64N(2)*random.Uint64N(1000))
		}
		// The nth sale is saved at savedAt[n+4], and expires in the second in which it is admitted. The last had expired by then.
		expiries := append(savedAt[1:sales:sales], savedAt[sales]-1)
		r, first := salesExpiring(t, expiries...)
		var seen []incidenttest.Sighting
		for n, second := range savedAt {
			seen = append(seen, incidenttest.Sighting{Epoch: 1, Size: first - 3 + uint64(n), Second: second, Adjacent: true})
		}
		up := incidenttest.Retaining(t, trusttest.Found(t, trusttest.Founding(7, 5, 0)), incidenttest.Alike(seen), func(int, *http.Request) {})
		if lapsed, _ := lapsedIn(t, up.SnapshotsFrom(0), r); len(lapsed) != sales || !lapsed[first] {
			t.Errorf("seed %d: of %d sales that were saved late, it lists %v", seed, sales, lapsed)
		}
		last := first + sales - 1
		for _, from := range []uint64{0, last} { // as an audit and a monitor ask
			if c, _ := FirstIrregular(t.Context(), up.SnapshotsFrom(from), time.Time{}, r, from, t.TempDir()); c == nil || c.Index != last || c.Irregular != rules.Lapsed {
				t.Errorf("seed %d: from entry %d, want an alarm at entry %d, and got %+v", seed, from, last, c)
			}
		}
	}
}

// Of forty witnesses, 12 show nothing and 9 say that every round before the sale came in time.
func TestLiarsAndAnOutageSilenceNoAlarmForALongLapsedSale(t *testing.T) {
	const expiry = 100
	var l incidenttest.Log
	key := trusttest.Key("buyer")
	buyer, block := l.Enrol("BUYER", key), number.Prefix(number.IPv4, number.From64(1<<24), 24)
	l.Add(&entry.AddNumbers{Range: block}, incidenttest.RegistrarsKey)
	for len(l.Entries) < 20 {
		l.Entries = append(l.Entries, entry.Seal(entry.Hash{}))
	}
	sale, _ := l.Add(&entry.Transfer{To: buyer, Range: block, Expires: uint64(incidenttest.Dawn.Unix()) + expiry}, key, incidenttest.RegistrarsKey)
	r := l.Replay(t)
	for late, wantAlarm := range map[uint64]bool{9: false, 10: true} {
		up := incidenttest.Retaining(t, incidenttest.Forty(t), func(witness int) (seen []incidenttest.Sighting) {
			for size := uint64(1); size <= sale+1 && witness >= 12; size++ {
				second := expiry + late + size - sale
				if witness < 21 && size <= sale {
					second = size
				}
				seen = append(seen, incidenttest.Sighting{Epoch: 1, Size: size, Second: second, Adjacent: true})
			}
			return seen
		}, func(int, *http.Request) {})
		for _, from := range []uint64{0, sale} {
			c, _ := FirstIrregular(t.Context(), up.SnapshotsFrom(from), time.Time{}, r, from, t.TempDir())
			if (c != nil) != wantAlarm {
				t.Errorf("after %d late checkpoints, the alarm from entry %d is %+v", late, from, c)
			}
		}
	}
}

func TestNoLongRoundHidesTheEarlierOnesFromAMonitor(t *testing.T) {
	const rounds, sale = 20, 1 << 30
	up := incidenttest.Retaining(t, incidenttest.Forty(t), func(int) (seen []incidenttest.Sighting) {
		for size := uint64(1); size <= rounds; size++ {
			seen = append(seen, incidenttest.Sighting{Epoch: 1, Size: size, Second: size, Adjacent: true})
		}
		for i := range uint64(2) {
			seen = append(seen, incidenttest.Sighting{Epoch: 1, Size: sale + i, Second: rounds + 1 + i, Adjacent: true})
		}
		return seen
	}, func(int, *http.Request) {})
	audit, monitor := admissions{witnesses: up.SnapshotsFrom(0)}, admissions{witnesses: up.SnapshotsFrom(sale)}
	if want, got := audit.earliest(t.Context(), sale), monitor.earliest(t.Context(), sale); want.IsZero() || !got.Equal(want) {
		t.Errorf("the sale was admitted after %v for an audit, and after %v for a monitor", want, got)
	}
}
