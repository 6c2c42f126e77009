package feeds

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/routes"
	"meridian.example/cadastre/internal/routes/inforce"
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
			list[i], err = routes.NewRoute(roa.Prefix, origin, roa.MaxLength)
		}
		if err != nil {
			return nil, fmt.Errorf("item %d of its roas: %w", i+1, err)
		}
	}
	slices.SortFunc(list, routes.Route.Compare)
	return slices.Compact(list), nil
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
	for _, route := range published {
		for holding := range s.EachHolding(route.Range()) {
			holder, _ := s.Holder(holding.Holder)
			if isFree := holding.Holder == entry.Pool; isFree && route.Origin == 0 || !isFree && holder.OtherRegistry() != "" {
				continue
			}
			if compared++; !route.IsAllowed(func(part routes.Route) bool { return isImplied(s, part) }) {
				unsigned = append(unsigned, Unsigned{route, s.ShowHolding(holding).Handle})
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
