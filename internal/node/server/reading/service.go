package reading

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/state"
)

// A Service is what a registry tells its readers about itself. It comes from the
// pool's fields and not from a replica's flags, so that it is proven like the
// rest of an answer. A value that is unset or malformed is empty.
type Service struct {
	Terms      string // the URL of the terms of service
	Inaccuracy string // the URL at which to report wrong data
	Port43     string // the WHOIS server's host
	Source     string // the registry's name in RPSL
}

var serviceQuery = state.Query{Kind: state.QueryHolder, Holder: entry.Pool, Limit: 1}

func serviceOf(pool *state.Answer) Service {
	if pool == nil || pool.Holder == nil {
		return Service{}
	}
	fields := pool.Holder.Fields
	return Service{rpsl.Link(fields["terms-of-service"]), rpsl.Link(fields["inaccuracy-report"]), rpsl.Host(fields["port43"]), rpsl.Source(fields["source"])}
}
