package mirror

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/internal/node/operators"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
)

func TestOperatorsKeyReadsNothingAfterARecovery(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	change, k := f.evidence()
	reads := func(name string) bool {
		_, err := archive.NewRemote(f.url, trusttest.Key(name), nil).Get(t.Context(), fmt.Sprintf("%s/%d/%s", archive.DocumentsPath, k.Index, k.Hash), 1<<20)
		return err == nil
	}
	want := func(when string, old, next bool) {
		t.Helper()
		if reads("old") != old || reads("next") != next || !f.holds(k) {
			t.Fatalf("%s, the old key reads: %t, and the next: %t", when, reads("old"), reads("next"))
		}
	}
	f.restart(func() { f.config.Operators = []operators.Grant{{Key: trusttest.Key("old").Public()}} })
	f.save(change)
	want("at first", true, false)
	f.recoverAt(1)
	f.save([]byte("the record"))
	want("after the recovery", false, false)
	f.restart(func() { f.config.Chain = f.chain })
	want("after a restart with the newest trust file", false, false)

	f.restart(func() {
		f.config.Operators = append(f.config.Operators, operators.Grant{Key: trusttest.Key("next").Public()})
	})
	want("with a new key added", false, true)
	f.config.Operators[1].Epoch = 2
	f.restart(func() { f.config.Dir = t.TempDir() })
	f.save()
	want("on an empty disk", false, true)
}
