package recovery_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/store/archive/certificates"
)

// forget takes mirrors' addresses out of the trust file, and gives their URLs as sources.
func (s *scene) forget(mirrors ...*node) recovery.Options {
	o, addresses := s.options, s.chain.Addresses()
	for _, m := range mirrors {
		delete(addresses.Cosigners, m.name)
		o.Sources.Locations = append(o.Sources.Locations, m.url)
	}
	o.Chain = s.chain.WithAddresses(addresses)
	return o
}

func TestNothingIsFencedWhileTooFewMirrorsHaveAddresses(t *testing.T) {
	s := start(t, history.Standard)
	o := s.forget(s.mirrors...)
	_, err := recovery.Run(t.Context(), o)
	if err == nil || !strings.Contains(err.Error(), "cosigner mirror0 URL") {
		t.Errorf("the refusal does not say what to add: %v", err)
	}
	if _, err := os.Stat(filepath.Join(o.Dir, recovery.FenceFile)); err == nil {
		t.Error("writes were stopped by a recovery that could not finish")
	}

	var said bytes.Buffer
	o = s.forget(s.mirrors[0])
	o.Log = progress.New(&said)
	outcome := must(recovery.Run(t.Context(), o))
	if _, _, err := certificates.Fetch(t.Context(), s.chain, outcome.Record.Epoch, []string{s.mirrors[1].url}); err != nil {
		t.Errorf("with one address missing: %v\n%s", err, &said)
	}
}
