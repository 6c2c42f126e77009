package routes

import (
	"reflect"
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/number"
)

func TestZonesAndTheirNames(t *testing.T) {
	for prefix, want := range map[string]string{
		"192.0.2.0/23": "2.0.192.in-addr.arpa. 3.0.192.in-addr.arpa.", "255.0.0.0/8": "255.in-addr.arpa.",
		"2001:dba::/31": "a.b.d.0.1.0.0.2.ip6.arpa. b.b.d.0.1.0.0.2.ip6.arpa.", "::/0": "ip6.arpa.",
	} {
		r, _ := number.Parse(prefix)
		var names []string
		for _, zone := range Zones(r) {
			names = append(names, ZoneName(zone))
			if back, err := ParseZone(strings.ToUpper(ZoneName(zone))); back != zone {
				t.Errorf("%s comes back as %s: %v", zone, back, err)
			}
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%s: got %s, want %s", prefix, got, want)
		}
	}
	for _, name := range []string{"", "256.in-addr.arpa", "01.in-addr.arpa", "0-127.2.0.192.in-addr.arpa", "1.2.3.4.5.in-addr.arpa", "10.ip6.arpa", "1in-addr.arpa", "4.e164.arpa"} {
		if zone, err := ParseZone(name); err == nil {
			t.Errorf("%q reads as %s", name, zone)
		}
	}
}

// Whatever a field holds, it says nothing, or only words that mean nothing in a zone file, JSON or a reply.
func FuzzRead(f *testing.F) {
	for _, seed := range []string{
		"max-length 25", "AS1\nbanana", "max-length 280", "AS2, 3", "ns.example.net.\n$INCLUDE /etc/passwd", "ns.example.net ; x", "NS.\u212a.example",
		"1 8 1 " + strings.Repeat("a", 40), "1 8 2 AB", "as1:as-x\nAS2 as-y", "AS1:AS-X\npage ::1 " + strings.Repeat("0", 32), "AS1:AS-X\nAS2\"", "2.0.192.in-addr.arpa",
		"add to AS1:AS-X\nseen 7\nAS2", "remove from as1:as-x\nseen 8\n2 AS-Y",
	} {
		f.Add(seed)
	}
	plain := regexp.MustCompile(`^[A-Za-z0-9 .,:/_-]*$`)
	prefix, _ := number.Parse("192.0.2.0/24")
	f.Fuzz(func(t *testing.T, value string) {
		_, _ = ParseZone(value)
		for name, numbers := range map[string]number.Range{
			"route-as1": prefix, FieldNameServers: prefix, FieldDS: prefix, FieldProviders: ASN(1).Range(), Set{Name: "AS1:AS-X"}.Field(): ASN(1).Range(),
			Edit{Slot: 0xa7}.Field(): ASN(1).Range(),
		} {
			d, again := Data{Numbers: numbers}, Data{Numbers: numbers}
			if d.Read(name, value) != nil && len(d.Fields()) > 0 {
				t.Errorf("a bad %s says %v", name, d)
			}
			if said := strings.Join(append(d.Lines(), d.DS...), " "); !plain.MatchString(said) {
				t.Errorf("%s says %q", name, said)
			}
			if err := again.Read(name, d.Fields()[name]); err != nil || !reflect.DeepEqual(d.Fields(), again.Fields()) {
				t.Errorf("%v is read back as %v: %v", d, again, err)
			}
		}
	})
}
