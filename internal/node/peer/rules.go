package peer

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"meridian.example/cadastre/rules"
)

// A replica that lacks the epoch's rules must not lead. So its certificate names the newest version that it knows.
// The others refuse all calls of one that knows too little, which then wins none of their votes.

const rulesPrefix = "cadastre rules "

var rulesName = fmt.Sprint(rulesPrefix, rules.Version)

// checkRules is for a request whose caller has shown a certificate.
func (g *Group) checkRules(r *http.Request) error {
	if g.Rules == nil {
		return nil
	}
	known, _ := strconv.ParseUint(strings.TrimPrefix(r.TLS.PeerCertificates[0].Subject.CommonName, rulesPrefix), 10, 32) // 0 if it names none
	if needed := g.Rules(); known < uint64(needed) {
		return fmt.Errorf("the registry is under version %d of the rules, which the calling replica does not know: upgrade it", needed)
	}
	return nil
}
