package feeds

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// Published is what a validator has found in RPKI.
type Published struct {
	Routes []routes.Route
	// Providers has all that the ASPAs of each customer list, in order.
	Providers map[routes.ASN][]routes.ASN
}

// ParseVRP reads a validator's JSON.
func ParseVRP(file []byte) (Published, error) {
	var parsed struct {
		ROAs []struct {
			Prefix    number.Range
			ASN       json.RawMessage
			MaxLength int
		}
		ASPAs []aspa
		// Older validators have a list of ASPAs for each address family.
		ByFamily map[string][]aspa `json:"provider_authorizations"`
	}
	if err := json.Unmarshal(bytes.TrimPrefix(file, []byte("\ufeff")), &parsed); err != nil {
		return Published{}, fmt.Errorf("it is not a validator's JSON: %w", err)
	}
	if parsed.ROAs == nil {
		return Published{}, errors.New(`it has no list "roas", so it is not a validator's JSON`)
	}
	list := make([]routes.Route, len(parsed.ROAs))
	for i, roa := range parsed.ROAs {
		origin, err := parseASN(roa.ASN)
		if err == nil {
			list[i], err = publishedRoute(roa.Prefix, origin, roa.MaxLength)
		}
		if err != nil {
			return Published{}, fmt.Errorf("item %d of its roas: %w", i+1, err)
		}
	}
	slices.SortFunc(list, routes.Route.Compare)
	providers, err := providersOf(slices.Concat(parsed.ASPAs, parsed.ByFamily["ipv4"], parsed.ByFamily["ipv6"]))
	if err != nil {
		return Published{}, err
	}
	return Published{slices.Compact(list), providers}, nil
}

// parseASN takes a number or a string.
func parseASN(value json.RawMessage) (routes.ASN, error) {
	return routes.ParseASN(strings.Trim(string(value), `"`))
}

// An aspa names its customer as Routinator does, or as rpki-client does.
type aspa struct {
	Customer     json.RawMessage
	CustomerASID json.RawMessage `json:"customer_asid"`
	Providers    []json.RawMessage
}

func (a aspa) parse() (customer routes.ASN, providers []routes.ASN, err error) {
	if (a.Customer == nil) == (a.CustomerASID == nil) || a.Providers == nil {
		return 0, nil, errors.New(`it needs "providers", and either "customer" or "customer_asid"`)
	}
	providers = make([]routes.ASN, len(a.Providers))
	for i, provider := range a.Providers {
		if providers[i], err = parseASN(provider); err != nil {
			return 0, nil, err
		}
	}
	if a.Customer == nil {
		a.Customer = a.CustomerASID
	}
	customer, err = parseASN(a.Customer)
	return customer, providers, err
}

// providersOf joins the lists of each customer, as routers do.
func providersOf(aspas []aspa) (map[routes.ASN][]routes.ASN, error) {
	all := map[routes.ASN][]routes.ASN{}
	for i, a := range aspas {
		customer, providers, err := a.parse()
		if err != nil {
			return nil, fmt.Errorf("item %d of its aspas: %w", i+1, err)
		}
		if len(providers) == 0 {
			providers = []routes.ASN{0} // which a holder signs for none
		}
		all[customer] = append(all[customer], providers...)
	}
	for customer, providers := range all {
		slices.Sort(providers)
		all[customer] = slices.Compact(providers)
	}
	return all, nil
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
			if holding.Holder == entry.Pool && route.Origin == 0 || !isHere(s, holding) {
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

// UnsignedProviders is a published list of providers that differs from what its customer's holder signed.
type UnsignedProviders struct {
	Customer  routes.ASN   `json:"customer"`
	Providers []routes.ASN `json:"providers"`
	Signed    []routes.ASN `json:"signed"`
	Holder    string       `json:"holder"`
}

// CompareProviders is Compare for lists of providers. Any difference counts: a further
// provider lets a hijack pass, and a missing one makes the holder's own paths invalid.
func CompareProviders(s *state.State, published map[routes.ASN][]routes.ASN) (unsigned []UnsignedProviders, compared int) {
	unsigned = []UnsignedProviders{}
	for _, customer := range slices.Sorted(maps.Keys(published)) {
		holding, found := firstHoldingHere(s, customer.Range())
		if !found {
			continue
		}
		compared++
		if signed := inforce.At(s, customer.Range()).Providers; !slices.Equal(signed, published[customer]) {
			unsigned = append(unsigned, UnsignedProviders{customer, published[customer], append([]routes.ASN{}, signed...), s.ShowHolding(holding).Handle})
		}
	}
	return unsigned, compared
}
