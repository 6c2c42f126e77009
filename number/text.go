package number

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
)

// FromAddr is the range that holds only a.
func FromAddr(a netip.Addr) Range {
	b := a.As16()
	if a.Is4() {
		return Single(IPv4, From64(uint64(binary.BigEndian.Uint32(b[12:]))))
	}
	return Single(IPv6, Number{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])})
}

// Addr is n as an address of family f, which is IPv4 or IPv6.
func (f Family) Addr(n Number) netip.Addr {
	var b [16]byte
	binary.BigEndian.PutUint64(b[:], n.Hi)
	binary.BigEndian.PutUint64(b[8:], n.Lo)
	if f == IPv4 {
		return netip.AddrFrom4([4]byte(b[12:]))
	}
	return netip.AddrFrom16(b)
}

// Format writes one number of the family: 192.0.2.1, 2001:db8::1 or AS64496.
func (f Family) Format(n Number) string {
	if f == ASN {
		return "AS" + strconv.FormatUint(n.Lo, 10)
	}
	return f.Addr(n).String()
}

// String writes r as one number, a CIDR prefix or first-last. Parse reads it back.
func (r Range) String() string {
	first := r.Family.Format(r.First)
	switch {
	case r.First == r.Last:
		return first
	case r.Family != ASN && r.IsPrefix():
		return first + "/" + strconv.Itoa(r.CommonBits())
	}
	return first + "-" + r.Family.Format(r.Last)
}

// MarshalText writes the zero Range as empty text.
func (r Range) MarshalText() ([]byte, error) {
	if r == (Range{}) {
		return nil, nil
	}
	return []byte(r.String()), nil
}

// UnmarshalText reads what MarshalText writes.
func (r *Range) UnmarshalText(text []byte) (err error) {
	*r = (Range{})
	if len(text) > 0 {
		*r, err = Parse(string(text))
	}
	return err
}

// Parse reads a resource as people write it: an address, a prefix (also short,
// as in 198.51.100/24), first-last with or without spaces, or an AS number with
// or without "AS", in plain or dotted form. A prefix with host bits is refused.
func Parse(s string) (Range, error) { return parse(s, false) }

// ParseQuery is Parse for reading: a prefix with host bits means its block.
func ParseQuery(s string) (Range, error) { return parse(s, true) }

func parse(s string, mask bool) (r Range, err error) {
	text := strings.TrimSpace(s)
	if first, last, ok := strings.Cut(strings.ReplaceAll(text, "–", "-"), "-"); ok {
		r, err = parseSpan(first, last)
	} else if addr, length, ok := strings.Cut(text, "/"); ok {
		r, err = parsePrefix(addr, length, mask)
	} else {
		r, err = parseOne(text)
	}
	if err != nil {
		return Range{}, fmt.Errorf("%.100q is not an address, prefix, range or AS number: %w", s, err)
	}
	return r, nil
}

func parseSpan(first, last string) (Range, error) {
	a, err := parseOne(first)
	if err != nil {
		return a, err
	}
	b, err := parseOne(last)
	switch {
	case err != nil:
		return b, err
	case a.Family != b.Family:
		return b, fmt.Errorf("it runs from %s to %s", a.Family, b.Family)
	case b.Last.Less(a.First):
		return b, errors.New("it ends before it starts")
	}
	return Range{a.Family, a.First, b.Last}, nil
}

func parsePrefix(addr, length string, mask bool) (Range, error) {
	addr = strings.TrimSpace(addr)
	if dots := strings.Count(addr, "."); dots < 3 && !strings.Contains(addr, ":") {
		addr += strings.Repeat(".0", 3-dots)
	}
	a, err := parseAddr(addr)
	if err != nil {
		return a, err
	}
	n, err := strconv.ParseUint(strings.TrimSpace(length), 10, 8)
	if err != nil || int(n) > a.Family.Bits() {
		return a, fmt.Errorf("the prefix length must be 0 to %d", a.Family.Bits())
	}
	block := Prefix(a.Family, a.First, int(n))
	if block.First != a.First && !mask {
		return a, fmt.Errorf("it has host bits set; its block is %s", block)
	}
	return block, nil
}

func parseOne(s string) (Range, error) {
	s = strings.TrimSpace(s)
	if strings.Contains(s, ":") {
		return parseAddr(s)
	}
	digits := strings.ToUpper(s)
	digits, marked := strings.CutPrefix(digits, "AS")
	if marked {
		digits = strings.TrimSpace(strings.TrimPrefix(digits, "N"))
	}
	high, low, dotted := strings.Cut(digits, ".")
	if dotted && !marked {
		return parseAddr(s)
	}
	width := 32
	if dotted {
		width = 16
	} else {
		high, low = "0", digits
	}
	h, errHigh := strconv.ParseUint(high, 10, 16)
	l, errLow := strconv.ParseUint(low, 10, width)
	if errHigh != nil || errLow != nil {
		return Range{}, errors.New("an AS number runs from AS0 to AS4294967295")
	}
	return Single(ASN, From64(h<<16|l)), nil
}

func parseAddr(s string) (Range, error) {
	if len(s) > 64 {
		return Range{}, errors.New("it is too long")
	}
	a, err := netip.ParseAddr(strings.TrimSuffix(strings.TrimPrefix(s, "["), "]"))
	if err != nil {
		return Range{}, err
	}
	if a.Zone() != "" {
		return Range{}, errors.New("an address in a registry has no zone")
	}
	return FromAddr(a), nil
}
