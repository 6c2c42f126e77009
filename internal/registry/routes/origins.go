package routes

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/number"
)

// An ASN is one AS number.
type ASN uint32

func (a ASN) String() string { return "AS" + strconv.FormatUint(uint64(a), 10) }

// Range is the range that holds only a.
func (a ASN) Range() number.Range { return number.Single(number.ASN, number.From64(uint64(a))) }

// ParseASN reads an AS number, with or without its "AS".
func ParseASN(text string) (ASN, error) {
	r, err := number.Parse(text)
	if err != nil || r.Family != number.ASN || r.First != r.Last {
		return 0, fmt.Errorf("%.40q is not one AS number, such as AS64496", text)
	}
	return ASN(r.First.Lo), nil
}

// JoinASNs writes AS numbers with blanks between them.
func JoinASNs(list []ASN) string { return strings.Trim(fmt.Sprint(list), "[]") }

// A Route lets one AS originate a prefix, and its parts up to a length (RFC 9582).
type Route struct {
	Prefix    netip.Prefix `json:"prefix"`
	Origin    ASN          `json:"asn"`
	MaxLength uint8        `json:"maxLength"`
}

// NewRoute checks a route. A maxLength of 0 is the prefix's own length.
func NewRoute(prefix number.Range, origin ASN, maxLength int) (Route, error) {
	if err := checkPrefix(prefix); err != nil {
		return Route{}, err
	}
	length := prefix.CommonBits()
	if maxLength = cmp.Or(maxLength, length); maxLength < length || maxLength > prefix.Family.Bits() {
		return Route{}, fmt.Errorf("the maximum length for %s must be from %d to %d, and not %d", prefix, length, prefix.Family.Bits(), maxLength)
	}
	return Route{netip.PrefixFrom(prefix.Family.Addr(prefix.First), length), origin, uint8(maxLength)}, nil
}

func checkPrefix(r number.Range) error {
	// Programs disagree on the family of a mapped IPv4 address, so one could pass for another holder's prefix.
	if !r.Valid() || r.Family == number.ASN || !r.IsPrefix() || r.Family.Addr(r.First).Is4In6() {
		return fmt.Errorf("%s is not one IPv4 or IPv6 prefix, such as 192.0.2.0/24", r)
	}
	return nil
}

// Range is the numbers of r's prefix.
func (r Route) Range() number.Range {
	first := number.FromAddr(r.Prefix.Addr())
	return number.Prefix(first.Family, first.First, r.Prefix.Bits())
}

// Compare orders routes by prefix, origin and maximum length.
func (r Route) Compare(s Route) int {
	return cmp.Or(r.Prefix.Compare(s.Prefix), cmp.Compare(r.Origin, s.Origin), cmp.Compare(r.MaxLength, s.MaxLength))
}

// Covers reports whether r's prefix contains that of s.
func (r Route) Covers(s Route) bool {
	return r.Prefix.Bits() <= s.Prefix.Bits() && r.Prefix.Contains(s.Prefix.Addr())
}

// AnyImplies reports whether one of list allows every announcement that s does (RFC 6811, 2).
func AnyImplies(list []Route, s Route) bool {
	return slices.ContainsFunc(list, func(r Route) bool {
		return r.Covers(s) && r.Origin == s.Origin && (r.MaxLength >= s.MaxLength || s.Origin == 0)
	})
}

// IsAllowed reports whether some routes together allow every announcement that r does. Implied says whether one of
// them implies a route. It stops at the first part that is not allowed, so their number bounds the work.
func (r Route) IsAllowed(implied func(Route) bool) bool {
	if implied(r) {
		return true
	}
	bits, whole := r.Prefix.Bits(), r.Range()
	half := func(address netip.Addr) Route {
		return Route{Prefix: netip.PrefixFrom(address, bits+1).Masked(), Origin: r.Origin, MaxLength: r.MaxLength}
	}
	return int(r.MaxLength) > bits && implied(Route{Prefix: r.Prefix, Origin: r.Origin, MaxLength: uint8(bits)}) &&
		half(r.Prefix.Addr()).IsAllowed(implied) && half(whole.Family.Addr(whole.Last)).IsAllowed(implied)
}

func (r Route) String() string {
	if int(r.MaxLength) == r.Prefix.Bits() {
		return fmt.Sprint("route ", r.Prefix, " ", r.Origin)
	}
	return fmt.Sprint("route ", r.Prefix, " ", r.Origin, " ", r.Value())
}

const routeFieldPrefix, routeValuePrefix = "route-as", "max-length "

func isRouteField(name string) bool {
	digits, ok := strings.CutPrefix(name, routeFieldPrefix)
	return ok && digits != "" && strings.Trim(digits, "0123456789") == ""
}

// Field is the name of r's field. Were all origins in one, a holder that added another would sign a thief's too, and no recovery would undo it.
func (r Route) Field() string { return routeFieldPrefix + strconv.FormatUint(uint64(r.Origin), 10) }

// Value is that field's value.
func (r Route) Value() string { return routeValuePrefix + strconv.Itoa(int(r.MaxLength)) }

func parseRoute(prefix number.Range, field, value string) (Route, error) {
	origin, err := ParseASN(field[len(routeFieldPrefix):])
	if err != nil {
		return Route{}, err
	}
	maxLength, _ := strconv.Atoi(strings.TrimPrefix(value, routeValuePrefix)) // the spelling is compared below
	route, err := NewRoute(prefix, origin, maxLength)
	if err == nil && (field != route.Field() || value != route.Value()) {
		err = fmt.Errorf("%.40q does not give a route; write %s=%q", value, route.Field(), route.Value())
	}
	return route, err
}

// parseProviders keeps the rules of an ASPA: an AS is not its own provider, and AS0, which says that it has none, stands alone.
func parseProviders(customer number.Range, value string) ([]ASN, error) {
	self, err := ParseASN(customer.String())
	if err != nil {
		return nil, err
	}
	list, err := parseEach(words(value), ParseASN)
	slices.Sort(list)
	switch list = slices.Compact(list); {
	case err != nil:
		return nil, err
	case slices.Contains(list, self):
		return nil, fmt.Errorf("%s cannot be its own provider", self)
	case len(list) == 0 || len(list) > 1 && list[0] == 0:
		return nil, errors.New("list the providers, or AS0 alone if there are none")
	}
	return list, nil
}
