package trusttest

import (
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// AdoptSets turns what Recovery returns into an upkeep that adopts rules.SetsVersion, and so keeps the context.
func AdoptSets(r *trust.Record) {
	r.Kind, r.Config.Rules = trust.Upkeep, rules.SetsVersion
	var none trust.Record
	r.Pool, r.StateRoot, r.QuarantineRoot = none.Pool, none.StateRoot, none.QuarantineRoot
}
