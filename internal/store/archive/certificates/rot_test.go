package certificates

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/trust"
)

func TestCertificateThatRotsOnARunningNodeIsMendedWithinADay(t *testing.T) {
	t.Parallel()
	r, dir := recoverOne(t), t.TempDir()
	r.keepVerdicts(dir)
	must(t, Put(dir, r.chain, r.file(unchanged)))
	synctest.Test(t, func(t *testing.T) {
		go Keep(t.Context(), dir, func() *trust.Chain { return r.chain }, func() []string { return nil }, slog.New(slog.DiscardHandler))
		time.Sleep(time.Minute)
		must(t, os.WriteFile(pathOf(dir, 2), r.file(miscounted), 0o644))
		if time.Sleep(25 * time.Hour); r.served(dir) != string(r.file(unchanged)) {
			t.Error("it still serves the damaged certificate")
		}
	})
}
