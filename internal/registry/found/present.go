package found

import (
	"fmt"
	"strings"

	"meridian.example/cadastre/trust"
)

// PresentRoster returns the roster of a chain's newest epoch, as a file to edit
// for the next. It leaves out the registrars' keys: upkeep keeps them, and a
// recovery needs new ones.
func PresentRoster(chain *trust.Chain) string {
	var b strings.Builder
	line := func(words ...any) { fmt.Fprintln(&b, words...) }
	c := &chain.Current().Config
	line("registry", chain.Name())
	line("epoch", chain.Current().Number)
	line("log-key", c.LogKey)
	for _, url := range chain.Addresses().ReplicasOf(&chain.Current().Record.Config) {
		line("replica", url)
	}
	line("\nregistrar-quorum", chain.Registrars().TransferThreshold)
	line("# For a recovery, add a line for each new key: registrar KEY")
	line("\ntrustee-quorum", c.TrusteeQuorum)
	for _, t := range c.Trustees {
		line("trustee", t.Name, t.Key)
	}
	group := func(role string, g trust.Group) {
		line("\n"+role+"-quorum", g.Quorum)
		for _, m := range g.Members {
			if m.Stock {
				line(role, m.Name, m.Key, m.URL, "stock")
			} else {
				line(role, m.Name, m.Key, m.URL)
			}
		}
	}
	group("witness", c.Witnesses)
	if len(c.Mirrors.Members) == 0 {
		line("\n# The next epoch needs mirrors. Add a line for each: mirror NAME KEY URL")
	} else {
		group("mirror", c.Mirrors)
	}
	return b.String()
}
