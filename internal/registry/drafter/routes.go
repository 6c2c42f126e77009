package drafter

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/draft"
	"meridian.example/cadastre/number"
)

// A Routing drafts a change to the routing fields of one prefix or AS number.
type Routing struct {
	d *Drafter
	// Record is set by Open.
	Record    *draft.Record
	holder    string
	isLacking bool
}

// Routing acts for the named holder, or else for whoever holds the numbers.
func (d *Drafter) Routing(holder string) *Routing { return &Routing{d: d, holder: holder} }

// Open returns what counts for numbers now, or nothing after a failure.
func (r *Routing) Open(numbers number.Range) routes.Data {
	d := r.d
	if holder := d.HolderOf(numbers, r.holder); d.Err == nil {
		r.Record, d.Err = draft.Open(d.Ctx, d.Client, holder, numbers)
	}
	if d.Err != nil {
		return routes.Data{}
	}
	return r.Record.WithoutEnded()
}

// Write gives fields of the record that was opened new values. If there was nothing to remove, drafting has failed, and the result says what was meant.
func (r *Routing) Write(values map[string]string) entry.Op {
	if r.d.Err != nil && !r.isLacking {
		return nil
	}
	op, err := r.Record.Write(values)
	if r.d.Fail(err); err != nil {
		return nil
	}
	return op
}

// Lacks fails because the record that was opened has nothing to remove.
func (r *Routing) Lacks(err error) {
	r.isLacking = r.d.Err == nil
	r.d.Fail(err)
}

// ASN reads an AS number.
func (d *Drafter) ASN(text string) routes.ASN {
	asn, err := routes.ParseASN(text)
	d.Fail(err)
	return asn
}

// Add opens a prefix, and returns the values that let an AS originate it. A maxLength of 0 is the prefix's own.
func (r *Routing) Add(prefix, origin string, maxLength int) map[string]string {
	route, _ := r.route(prefix, origin, maxLength)
	return map[string]string{route.Field(): route.Value()}
}

// Remove opens a prefix, and returns the values that end one of its routes. A maxLength of 0 is any.
func (r *Routing) Remove(prefix, origin string, maxLength int) map[string]string {
	route, all := r.route(prefix, origin, maxLength)
	if !slices.ContainsFunc(all, func(has routes.Route) bool { return has == route || maxLength == 0 && has.Origin == route.Origin }) {
		r.Lacks(precheck.Stopf("there is no %s", route).Then("; to see what there is, run: cadastre lookup " + route.Prefix.String()))
	}
	return map[string]string{route.Field(): ""}
}

// route also returns the routes that the prefix has.
func (r *Routing) route(prefix, origin string, maxLength int) (routes.Route, []routes.Route) {
	numbers := r.d.Numbers(prefix)
	route, err := routes.NewRoute(numbers, r.d.ASN(origin), maxLength)
	r.d.Fail(err)
	return route, r.Open(numbers).Routes
}
