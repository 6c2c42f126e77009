package rehearsal

import (
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/history"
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
