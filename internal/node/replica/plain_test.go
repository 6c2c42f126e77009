package replica

import (
	"errors"
	"testing"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/direct/directtest"
)

func TestReplicaThatCouldNotFeedItsMirrorsStopsBeforeItCanLead(t *testing.T) {
	g := newRegistry(t, 1)
	mirror := g.chain.Current().Config.Mirrors.Members[0].URL
	cfg := g.at(0).cfg
	g.stop(0)
	for url, want := range map[string]error{"http://" + directtest.Host: direct.ErrPlain, "https://" + directtest.Host: nil} {
		cfg.Dial = map[string]string{mirror: url}
		copies := &copyList{dial: cfg.Dial, log: cfg.Logger}
		if err := copies.checkMirrors(g.chain); !errors.Is(err, want) {
			t.Errorf("with the mirror at %s: %v", url, err)
		}
	}
}
