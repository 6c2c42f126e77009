package rehearsal

import (
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestEarlierAuditsAndDistantMirrorsChangeNoVerdict(t *testing.T) {
	t.Parallel()
	plain := generate(t, history.Options{Changes: 70_000, Seed: 3})

	o := plain
	o.Scan, o.TryRuling = true, true
	result := rehearse(t, o)
	expectRight(t, result)
	if result.Rulings.Voided == 0 {
		t.Error("the ruling that was tried changed no verdict")
	}

	o = plain
	o.AuditedAgo = 1000 // in the middle of the intrusion
	expectRight(t, rehearse(t, o))

	o = plain
	o.MirrorsOnly, o.Distance, o.RulingReach = true, 20*time.Millisecond, 4
	expectRight(t, rehearse(t, o))
}

func TestDamageMayGoUnseenOnlyInAKeptChunkOfAnUncheckedSource(t *testing.T) {
	for _, c := range []struct {
		kept             uint64
		unchecked, right bool
	}{{0, true, true}, {0, false, false}, {1, true, false}} {
		r := &run{expected: new(history.Expected)}
		r.expected.Head.Size = 4 * segment.ChunkSize
		found := findings.Source{Used: 3 * segment.ChunkSize, Unchecked: c.unchecked}
		r.checkDamage(history.Source{Altered: []uint64{7}}, found, map[uint64]bool{c.kept: true})
		if (len(r.wrong) == 0) != c.right {
			t.Errorf("%+v is judged %q", c, r.wrong)
		}
	}
}
