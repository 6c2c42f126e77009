package mirror

import (
	"net/http"
	"strings"
	"sync/atomic"

	"meridian.example/cadastre/internal/witness/gate"
)

// A leader of release 0.4.0 seals false states under version 4 of the rules, and sends the requests that
// one of 0.5.0 does. But it signs a challenge that names another node, then and in every later call.

const (
	rulesParameter = "rules"
	decoy          = "00.nobody"
)

// releaseCheck holds the last term that was sent the decoy.
type releaseCheck struct{ term atomic.Uint64 }

func (c *releaseCheck) admit(w http.ResponseWriter, r *http.Request, term uint64) error {
	switch {
	case strings.Contains(r.Header.Get("Authorization"), decoy):
		return gate.Refuse(http.StatusForbidden, "release 0.4.0 lacks this epoch's rules: upgrade the leader")
	case term == 0 || r.URL.Query().Has(rulesParameter) || c.term.Swap(term) == term:
		return nil
	}
	w.Header().Set("WWW-Authenticate", "Cadastre "+decoy)
	return gate.Refuse(http.StatusUnauthorized, "the leader does not name its rules")
}
