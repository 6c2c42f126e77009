package replica

import (
	"net/http"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
)

func TestDiskFromBeforeARecoveryAnswersNoRead(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for _, told := range []string{"by the trust file", "by the cosigners", "by cosigners that come late"} {
		t.Run(told, func(t *testing.T) {
			g := newRegistry(t, 1)
			seed := g.recoverWithout(g.save(0, g.fresh()))
			if told == "by the trust file" {
				g.chain, _ = g.chain.SalvageFiles(archive.ReadRecords(seed))
			}
			if told != "by the cosigners" {
				g.silence("w1", "w2", "w3", "w4", "mirror")
			}
			served := g.logs("serving")
			g.start(0)
			if told == "by cosigners that come late" {
				g.eventually("it serves what it has", served.Load)
				served.Store(false)
				g.silence()
			}
			g.eventually("it serves, or says why not", func() bool {
				return served.Load() || strings.Contains(g.at(0).Status().Problem, "before the recovery")
			})
			if status, _ := g.getPublic(0, "/healthz"); status != http.StatusServiceUnavailable {
				t.Fatalf("/healthz gives %d", status)
			}
		})
	}
}
