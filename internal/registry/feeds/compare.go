package feeds

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// ParseVRP reads a validator's JSON, in which an AS number may be a number or a string.
func ParseVRP(file []byte) ([]routes.Route, error) {
	var parsed struct {
		ROAs []struct {
			Prefix    number.Range
			ASN       json.RawMessage
			MaxLength int
		}
	}
	if err := json.Unmarshal(bytes.TrimPrefix(file, []byte("\ufeff")), &parsed); err != nil {
		return nil, fmt.Errorf("it is not a validator's JSON: %w", err)
	}
	if parsed.ROAs == nil {
		return nil, errors.New(`it has no list "roas", so it is not a validator's JSON`)
	}
	list := make([]routes.Route, len(parsed.ROAs))
	for i, roa := range parsed.ROAs {
		origin, err := routes.ParseASN(strings.Trim(string(roa.ASN), `"`))
		if err == nil {
			list[i], err = publishedRoute(roa.Prefix, origin, roa.MaxLength)
		}
		if err != nil {
			return nil, fmt.Errorf("item %d of its roas: %w", i+1, err)
		}
	}
	slices.SortFunc(list, routes.Route.Compare)
	return slices.Compact(list), nil
}

// mappedBits is the length of ::ffff:0:0/96.
const mappedBits = 96

// publishedRoute also takes a prefix of IPv4-mapped addresses, which no holder can sign, but anybody's ROA may name.
func publishedRoute(prefix number.Range, origin routes.ASN, maxLength int) (routes.Route, error) {
	if prefix.Valid() && prefix.Family != number.ASN && prefix.IsPrefix() {
		first, length := prefix.Family.Addr(prefix.First), prefix.CommonBits()
		if longest := cmp.Or(maxLength, length); first.Is4In6() && length <= longest && longest <= first.BitLen() {
			return routes.Route{Prefix: netip.PrefixFrom(first, length), Origin: origin, MaxLength: uint8(longest)}, nil
		}
	}
	return routes.NewRoute(prefix, origin, maxLength)
}

// unmapped returns the IPv4 route that some programs take a mapped one for, and any other route as it is.
func unmapped(r routes.Route) routes.Route {
	if first := r.Prefix.Addr(); first.Is4In6() {
		r.Prefix, r.MaxLength = netip.PrefixFrom(first.Unmap(), r.Prefix.Bits()-mappedBits), r.MaxLength-mappedBits
	}
	return r
}

// An Unsigned is a published route that allows more than its holder signed.
type Unsigned struct {
	routes.Route
	// Holder is the handle of the first holder of any of its numbers.
	Holder string `json:"holder"`
}

// Compare returns those of the published routes that allow more than the routes of s. It passes over those that lie
// outside the registry, and those from AS0 for the free pool, and returns how many it compared.
func Compare(s *state.State, published []routes.Route) (unsigned []Unsigned, compared int) {
	unsigned = []Unsigned{}
	for _, written := range published {
		route := unmapped(written)
		for holding := range s.EachHolding(route.Range()) {
			holder, _ := s.Holder(holding.Holder)
			if isFree := holding.Holder == entry.Pool; isFree && route.Origin == 0 || !isFree && holder.OtherRegistry() != "" {
				continue
			}
			if compared++; !route.IsAllowed(func(part routes.Route) bool { return isImplied(s, part) }) {
				unsigned = append(unsigned, Unsigned{written, s.ShowHolding(holding).Handle})
			}
			break
		}
	}
	return unsigned, compared
}

func isImplied(s *state.State, route routes.Route) bool {
	for d := range inforce.Overlapping(s, number.FromAddr(route.Prefix.Addr())) {
		if routes.AnyImplies(d.Routes, route) {
			return true
		}
	}
	return false
}
