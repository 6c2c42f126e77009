package replica

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestReplicaDoesNotStartIfMostMirrorsCannotProveTheirAddresses(t *testing.T) {
	t.Parallel()
	answering := func(identity, others int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == recipient.Path {
				w.WriteHeader(identity)
			} else {
				w.WriteHeader(others)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	older, unaware := answering(http.StatusNotFound, http.StatusOK), answering(http.StatusOK, http.StatusOK)
	lonelyProxy := answering(http.StatusNotFound, http.StatusNotFound)
	founding := trusttest.Founding(1, 1, 3)
	for i, m := range founding.Config.Mirrors.Members {
		founding.Config.Mirrors.Members[i].URL = "https://" + m.Name + ".example"
	}
	for name, c := range map[string]struct {
		moved map[string]string
		want  error
	}{
		"two that give no proof": {map[string]string{"mirror-0": older, "mirror-1": unaware}, recipient.ErrUnproven},
		"one that gives none":    {map[string]string{"mirror-0": older}, nil},
		"one more that is down":  {map[string]string{"mirror-0": older, "mirror-1": lonelyProxy}, nil},
		"one more that is busy":  {map[string]string{"mirror-0": older, "mirror-1": answering(http.StatusServiceUnavailable, http.StatusOK)}, nil},
	} {
		chain := trusttest.Found(t, founding).WithAddresses(trust.Addresses{Cosigners: c.moved})
		copies := &copyList{log: slog.New(slog.DiscardHandler), othersGoOn: func(*trust.Chain) bool { return false }}
		if err := copies.checkMirrors(chain); err != nil {
			t.Errorf("with %s, and no other replicas: %v", name, err)
		}
		copies.othersGoOn = func(*trust.Chain) bool { return true }
		if err := copies.checkMirrors(chain); !errors.Is(err, c.want) {
			t.Errorf("with %s: %v", name, err)
		}
	}
}
