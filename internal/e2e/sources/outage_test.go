package sources

import (
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestAnAuditOutlastsAnOutageOfItsOnlySource(t *testing.T) {
	t.Parallel()
	r := found(t)
	r.sealUpTo(5 * segment.TileSize / 2)
	var down atomic.Bool
	url := r.serve(r.copy(), func(path string) bool { return down.Load() && path == "/log/tile/entries/001" })
	whole := r.audit(from(url))
	for _, comesBack := range []bool{true, false} {
		a, replays := r.auditor(from(url)), new(atomic.Int32)
		a.Log = progress.New(sayer(func(line string) {
			if strings.Contains(line, "replayed ") {
				replays.Add(1)
				down.Store(!comesBack)
			}
		}))
		down.Store(true)
		f := must(a.Run(t.Context())).Findings
		if comesBack && (f.Refusal != nil || len(f.Missing) > 0 || f.HeadStateRoot != whole.HeadStateRoot || f.QuarantineRoot != whole.QuarantineRoot || replays.Load() != 2) {
			t.Errorf("the node is back after the first of %d replays, but %v are missing, and the refusal is %v", replays.Load(), f.Missing, f.Refusal)
		}
		if !comesBack && (f.Refusal == nil || replays.Load() != 1) {
			t.Errorf("the node stays away, the log is replayed %d times, and the refusal is %v", replays.Load(), f.Refusal)
		}
	}
}

// A baseCounter is the taker of a sitting's bases.
type baseCounter struct{ made atomic.Int32 }

func (*baseCounter) Keep(uint64) bases.Keep { return nil }

func (c *baseCounter) Made(*bases.Base) error {
	c.made.Add(1)
	return nil
}

// The node goes away when it is asked for a tile, and comes back only once it is waited for.
func TestAnOutageThatOutlastsTheReplayIsWaitedOut(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := found(t)
	r.sealUpTo(5 * segment.TileSize / 2)
	var isArmed, isDown atomic.Bool
	url := r.serve(r.copy(), func(path string) bool {
		if path == "/log/tile/entries/001" && isArmed.Swap(false) {
			isDown.Store(true)
		}
		return isDown.Load()
	})
	whole := r.audit(from(url))
	for _, purpose := range []audit.Purpose{audit.ForTrustee, audit.ForSitting} {
		a, taker, waited := r.auditor(from(url)), new(baseCounter), false
		if a.Purpose = purpose; purpose == audit.ForSitting {
			a.Passes, a.Taker = []uint64{whole.Head.Size}, taker
		}
		a.Log = progress.New(sayer(func(line string) {
			if strings.Contains(line, "went away") {
				waited = isDown.Swap(false)
			}
		}))
		isArmed.Store(true)
		result, err := a.CatchUp(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if f := result.Findings; !waited || f.Refusal != nil || f.HeadStateRoot != whole.HeadStateRoot || int(taker.made.Load()) != len(a.Passes) {
			t.Errorf("it waited: %t, made %d bases, and lacks %v", waited, taker.made.Load(), f.Missing)
		}
	}
}
