package sources

import (
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/store/archive/segment"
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
