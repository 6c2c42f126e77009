package number_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/number"
)

// Saved RDAP and WHOIS refusals quote these words of net/netip, and verify only while they stay.
// If a Go release changes one, translate it back in parseAddr.
func TestWordingOfBadAddressesOutlivesAGoRelease(t *testing.T) {
	for text, want := range map[string]string{
		"10.01.1.1":              `IPv4 field has octet with leading zero`,
		"10.256.1.1":             `IPv4 field has value >255`,
		"10..1.1":                `IPv4 field must have at least one digit (at ".1.1")`,
		"1.2.3.4.5":              `IPv4 address too long`,
		"1.2.x.4":                `unexpected character (at "x.4")`,
		"1.2.3":                  `IPv4 address too short`,
		"::1%":                   `zone must be a non-empty string`,
		"12345::":                `each group must have 4 or less digits (at "12345::")`,
		"1:::2":                  `each colon-separated field must have at least one digit (at ":2")`,
		"1:2:1.2.3.4":            `embedded IPv4 address must replace the final 2 fields of the address (at "1.2.3.4")`,
		"1:2:3:4:5:6:7::1.2.3.4": `too many hex fields to fit an embedded IPv4 at the end of the address (at "1.2.3.4")`,
		"1:2x":                   `unexpected character, want colon (at "x")`,
		"1:":                     `colon must be followed by more characters (at ":")`,
		"1::2::3":                `multiple :: in address (at ":3")`,
		"1:2:3:4:5:6:7:8:9":      `trailing garbage after address (at "9")`,
		"1:2":                    `address string too short`,
		"1:2:3:4::5:6:7:8":       `the :: must expand to at least one field of zeros`,
	} {
		if _, err := number.ParseQuery(text); err == nil || !strings.HasSuffix(err.Error(), `: ParseAddr("`+text+`"): `+want) {
			t.Errorf("%s gives %v, want %s", text, err, want)
		}
	}
}
