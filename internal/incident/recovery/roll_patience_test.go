package recovery

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/trusttest"
)

type frozenNodes struct{}

func (frozenNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestOnlyTheFirstPassWaitsOutAFrozenCosignerForVersion3(t *testing.T) {
	founding := trusttest.Escrowing(4, 3)
	founding.Config.Mirrors.Members[0].URL = "https://mirror.example"
	options := &Options{LogKey: trusttest.Key("log-2"), Setup: audit.Setup{
		Chain: trusttest.Found(t, founding), Dir: t.TempDir(), Sources: provenlog.Sources{SkipMirrors: []string{"mirror-0"}},
	}}
	synctest.Test(t, func(t *testing.T) {
		options.Client = cosign.NewClientOver(&http.Client{Transport: frozenNodes{}})
		held := new(standby)
		for _, want := range []time.Duration{cosigners.RollPatience, cosigners.Grace, cosigners.Grace} {
			p, start := newPass(options, held), time.Now()
			p.asked.bases.NewestRecord = true
			err := p.prepareStep().trial.planBases(t.Context(), &founding.Config)
			if took := time.Since(start); err != nil || took != want || p.asked.bases.HasReaders(&founding.Config) {
				t.Errorf("it took %v, want %v: %v", took, want, err)
			}
		}
	})
}
