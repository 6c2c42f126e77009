package watch

import (
	"errors"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Newer rules may have operations that this program would take for junk, and so pass over in silence.
func TestNothingReadsOnUnderRulesThatItDoesNotKnow(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	s.Recover(func(r *trust.Record) { r.Config.Rules = rules.Version + 1 })
	s.editBy("thief")
	replica := servertest.Serve(t, s.Registry, server.Config{Index: s.Index()})
	c, err := client.New(s.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{replica}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, historyErr := c.History(t.Context(), history.Subject{Holder: s.alice}, history.Newest, 10)
	_, lookupErr := c.Holder(t.Context(), "ALICE")
	for what, err := range map[string]error{"watch": s.follow(func(Event) error { return nil }), "history": historyErr, "lookup": lookupErr} {
		if _, stopped := errors.AsType[rules.UnknownVersionError](err); !stopped {
			t.Errorf("%s: %v", what, err)
		}
	}
}
