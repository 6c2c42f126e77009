package fields

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestAPhoneNumberInFreeTextNeedsConsent(t *testing.T) {
	for _, text := range []string{
		"+27 21 555 0100", "Jo, +27215550100", "ring +1 (202) 555-0100.", "+44 (0)20 7946 0958 after 6", "+1.202.555.0100", "+33\u00a01\u00a099\u00a000\u00a012\u00a034",
		"(021) 555-0100", "(202) 555-0100", "202-555-0100", "Jane Roe, 12 Long Street, 212 555 0100", "202.555.0100", "021 555 0100", "0821234567", "0027 21 555 0100", "030/1234567", "01.99.00.12.34",
		"Tel: 555 0100", "tel.5550100", "Mobile - 82 123 4567", "Telefon 91234567", "WhatsApp 82 123 4567", "first line\nFax no: 5550100",
	} {
		for _, name := range []string{"descr", "remarks", "netname", "city", "admin-c"} {
			if Numbers.Public(name, text) || Self.Public(name, text) {
				t.Errorf("%s=%q is published without consent", name, text)
			}
		}
	}
	if !Self.Public("phone", "+27 21 555 0100") {
		t.Error("a holder's own phone field needs consent")
	}
}

func TestOtherNumbersInFreeTextNeedNoConsent(t *testing.T) {
	for _, text := range []string{
		"since 2024-01-31", "20240131", "01.02.2024 10:30", "01-02-2024 10:30:00", "01/02/2024 - 03/04/2025", "2024-01-31T10:00:00+02:00", "2024-01-31 10:00 +0200",
		"192.0.2.0 - 192.0.2.255", "010.001.002.003", "198.151.100.200/32", "0.0.0.0 - 255.255.255.255", "2001:0db8:0000:0000::/64", "AS4200000000", "AS64496 64497 64498",
		"community 64496:100", "+52.3702 +4.8952", "ticket 123456789", "CUST-0012345678", "VLAN 100 200 300", "Hotel 1234567", "Telecom 20240131", "rack 12, 10115 Berlin",
	} {
		if !Numbers.Public("descr", text) {
			t.Errorf("%q needs consent", text)
		}
	}
}

// phoneInText is the plain and slow statement of the forms that count.
var phoneInText = func() *regexp.Regexp {
	const gap, start = `[\pZ()./-]{0,2}`, `(?:^|[^\pL\pN.:/-])`
	return regexp.MustCompile(strings.Join([]string{
		`(?:^|[^\pL\pN_])(?i:(?:tel|telephone|telefon[eo]?|teléfono|phone|fax|mob|mobile|cell|whatsapp|call)\.?(?: (?:no|nr|number))?)[\pZ:.=+(-]*(?:\d` + gap + `){7}`,
		`(?:^|[^\pL\pN])\+\pZ?(?:\d` + gap + `){8}`,
		start + `0(?:\d[\pZ()/-]{0,2}){8}`,
		start + `0\d(?:\.\d\d){4}`,
		start + `\d{3}(?:\)\pZ?|[\pZ.-])\d{3}[\pZ.-]\d{4}\b`,
	}, "|"))
}()

func TestTheQuickSearchFindsThePhoneNumbersThatThePlainOneDoes(t *testing.T) {
	pieces := append(strings.Split("0|0|01|.01|202|555|0100|1234567|01-02-2024| | | |\u00a0|\u2003|\n|.|.|-|-|(|)|/|:|+|=|_|a|é|\xff| no| NR| number|TEL|TELÉFONO", "|"), phoneWords...)
	random, found := rand.New(rand.NewPCG(1, 2)), 0
	for range 50_000 {
		var text string
		for range random.IntN(12) {
			text += pieces[min(random.IntN(len(pieces)), random.IntN(len(pieces)))]
		}
		want := phoneInText.MatchString(dayFirst.ReplaceAllLiteralString(text, "date"))
		if hasPhoneNumber("descr", text) != want {
			t.Fatalf("%q has a phone number: got %v, want %v", text, !want, want)
		}
		if want {
			found++
		}
	}
	if found < 1000 {
		t.Fatalf("only %d texts had a phone number", found)
	}
}
