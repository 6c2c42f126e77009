package peer

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"meridian.example/cadastre/rules"
)

// Release 0.4.0 applies version 3 of the rules in any later one's place, so it would seal false
// states if it led. A replica's certificate therefore names the newest version that it knows.
// The others refuse all calls of one that knows too little, which then wins none of their votes.

const (
	rulesPrefix = "cadastre rules "
	// unnamedRules is the most that a release which names no version may know.
	unnamedRules = 3
)

var rulesName = fmt.Sprint(rulesPrefix, rules.Version)

// checkRules is for a request whose caller has shown a certificate.
func (g *Group) checkRules(r *http.Request) error {
	if g.Rules == nil {
		return nil
	}
	known, err := strconv.ParseUint(strings.TrimPrefix(r.TLS.PeerCertificates[0].Subject.CommonName, rulesPrefix), 10, 32)
	if err != nil {
		known = unnamedRules
	}
	if needed := g.Rules(); known < uint64(needed) {
		return fmt.Errorf("the registry is under version %d of the rules, which the calling replica does not know: upgrade it", needed)
	}
	return nil
}
