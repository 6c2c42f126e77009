package routes

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/number"
)

// maxDelegationLines bounds the name servers of a prefix, and its DS records. Each of up to 128 zones repeats them.
const maxDelegationLines = 16

// A reverseTree is where one family's addresses lie in the DNS (RFC 1035, 3.5; RFC 3596, 2.5).
type reverseTree struct {
	suffix          string
	labelBits, base int
}

var reverseTrees = map[number.Family]reverseTree{number.IPv4: {"in-addr.arpa.", 8, 10}, number.IPv6: {"ip6.arpa.", 4, 16}}

// Zones cuts a prefix into those that have a reverse zone each, as a /22 into four /24s.
func Zones(prefix number.Range) []number.Range {
	step := reverseTrees[prefix.Family].labelBits
	length := (prefix.CommonBits() + step - 1) / step * step
	zones := []number.Range{number.Prefix(prefix.Family, prefix.First, length)}
	for last := zones[0].Last; last != prefix.Last; last = zones[len(zones)-1].Last {
		zones = append(zones, number.Prefix(prefix.Family, last.Next(), length))
	}
	return zones
}

// Delegations has the data that delegates each zone.
type Delegations map[number.Range]*Data

// Add gives d the zones that it delegates. A prefix is added before its parts, so that the most specific has each zone.
func (zones Delegations) Add(d Data) {
	if len(d.NameServers) == 0 {
		return
	}
	for _, zone := range Zones(d.Numbers) {
		zones[zone] = &d
	}
}

// ZoneName is the absolute name of one of [Zones].
func ZoneName(zone number.Range) string {
	tree, address := reverseTrees[zone.Family], zone.Family.Addr(zone.First).AsSlice()
	name := tree.suffix
	for bit := 0; bit < zone.CommonBits(); bit += tree.labelBits {
		label := address[bit/8] << (bit % 8) >> (8 - tree.labelBits)
		name = strconv.FormatUint(uint64(label), tree.base) + "." + name
	}
	return name
}

// ParseZone is the reverse of ZoneName. The last dot may be left out.
func ParseZone(text string) (number.Range, error) {
	name := strings.TrimSuffix(strings.ToLower(text), ".") + "."
	for family, tree := range reverseTrees {
		zone := family.All()
		labels := strings.Split(strings.TrimSuffix(name, tree.suffix), ".")
		for _, label := range slices.Backward(labels[:len(labels)-1]) {
			value, err := strconv.ParseUint(label, tree.base, tree.labelBits)
			if err != nil || zone.First == zone.Last {
				break
			}
			for bit := tree.labelBits - 1; bit >= 0; bit-- {
				zone = number.Prefix(family, [...]number.Number{zone.First, zone.Last}[value>>bit&1], zone.CommonBits()+1)
			}
		}
		if ZoneName(zone) == name {
			return zone, nil
		}
	}
	return number.Range{}, fmt.Errorf("%.80q is not a reverse zone, such as 2.0.192.in-addr.arpa", text)
}

func parseDelegation(prefix number.Range, value string, parse func(string) (string, error)) ([]string, error) {
	if err := checkPrefix(prefix); err != nil {
		return nil, err
	}
	step := reverseTrees[prefix.Family].labelBits
	if longest := prefix.Family.Bits() - step; prefix.CommonBits() < step || prefix.CommonBits() > longest {
		return nil, fmt.Errorf("%s has no reverse zone of its own; delegate a prefix from /%d to /%d", prefix, step, longest)
	}
	lines, err := parseEach(strings.Split(value, "\n"), parse)
	slices.Sort(lines)
	if lines = slices.Compact(lines); len(lines) > maxDelegationLines {
		return nil, fmt.Errorf("a delegation has at most %d name servers, and as many DS records", maxDelegationLines)
	}
	return lines, err
}

// parseSigners refuses DS records for several zones at once, since each digest covers its zone's name (RFC 4034, 5.1.4).
func parseSigners(prefix number.Range, value string) ([]string, error) {
	records, err := parseDelegation(prefix, value, parseDS)
	if err != nil {
		return nil, err
	}
	if zones := Zones(prefix); len(zones) > 1 {
		return nil, fmt.Errorf("a DS record is for one zone, and %s has %d; delegate each by itself, beginning with %s", prefix, len(zones), zones[0])
	}
	return records, nil
}

// hostName admits no character that means anything in a zone file, and no address (RFC 1123, 2.1).
var hostName = regexp.MustCompile(`^([a-z0-9]([a-z0-9-]*[a-z0-9])?\.)+[a-z]([a-z0-9-]*[a-z0-9])?$`)

// ParseHosts returns host names in lower case, without their last dots.
func ParseHosts(texts []string) ([]string, error) { return parseEach(texts, parseHost) }

func parseHost(text string) (string, error) {
	host := strings.TrimSuffix(strings.ToLower(text), ".")
	tooLong := func(label string) bool { return len(label) > 63 }
	if len(host) > 253 || !hostName.MatchString(host) || slices.ContainsFunc(strings.Split(host, "."), tooLong) {
		return "", fmt.Errorf("%.80q is not a host name, such as ns1.example.net", text)
	}
	for _, tree := range reverseTrees {
		if strings.HasSuffix("."+host+".", "."+tree.suffix) {
			return "", fmt.Errorf("%s lies in the reverse tree, for which the registry keeps no glue; use another name", host)
		}
	}
	return host, nil
}

// digestBytes is the length of each type of digest: SHA-1, SHA-256, GOST and SHA-384.
var digestBytes = map[uint64]int{1: 20, 2: 32, 3: 32, 4: 48}

// parseDS reads the text form of RFC 4034, 5.3. A name server refuses a whole zone for one digest of the wrong length.
func parseDS(text string) (string, error) {
	if parts := strings.Fields(text); len(parts) >= 4 {
		n, err := parseEach(parts[:3], func(s string) (uint64, error) { return strconv.ParseUint(s, 10, 16) })
		digest, notHex := hex.DecodeString(strings.Join(parts[3:], ""))
		if err == nil && notHex == nil && n[1] > 0 && n[1] < 255 && len(digest) == digestBytes[n[2]] {
			return fmt.Sprintf("%d %d %d %X", n[0], n[1], n[2], digest), nil
		}
	}
	return "", fmt.Errorf("%.40q is not a DS record; write the key tag, algorithm and digest type (1 to 4) as numbers, and then the whole digest in hex", text)
}
