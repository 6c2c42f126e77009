package recovery

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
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

func TestACosignerThatAnswersOnlyAfterTheFenceDoesNotChangeTheProposedVersion(t *testing.T) {
	founding := trusttest.Escrowing(4, 3)
	chain := trusttest.Found(t, founding)
	for _, anyway := range []bool{false, true} {
		options := &Options{LogKey: trusttest.Key("log-2"), Setup: audit.Setup{Chain: chain, Dir: t.TempDir(), Sources: provenlog.Sources{SkipMirrors: []string{"mirror-0"}}}}
		proposal := board.Propose(trust.Recovery, chain.Current(), "a test")
		proposal.FenceAnyway = anyway
		if err := os.WriteFile(filepath.Join(options.Dir, FenceFile), trust.MarshalDraft(proposal.Fence()), 0o644); err != nil {
			t.Fatal(err)
		}
		p := newPass(options, new(standby))
		trial := p.prepareStep().trial
		trial.view.shown = cosigners.Stopped
		if err := trial.planBases(t.Context(), &founding.Config); err != nil || (trial.latePlan != nil) != anyway {
			t.Errorf("with the fence asked for at once (%t), it asks the cosigners again (%t): %v", anyway, trial.latePlan != nil, err)
		}
		if trial.latePlan != nil {
			<-trial.latePlan
		}
	}
}
