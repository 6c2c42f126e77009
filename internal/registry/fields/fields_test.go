package fields

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
)

func TestAValueMustFitItsStandard(t *testing.T) {
	for name, c := range map[string]struct{ good, bad string }{
		"country":            {"ke|EU # several|KE\nUG", "Kenya|XX|UK|KE\nKenya|# none|D A"},
		"status":             {"ASSIGNED PA|assigned  pa # since 2019|reallocated|LEGACY", "banana|LEGACY\nASSIGNED PA"},
		"created":            {"2024-01-31|20240131|2024-01-31T05:06:07Z", "31/01/2024|45322|31012020|2024-02-30|2024-01-31\n1985-01-01"},
		"changed":            {"noc@example.net 20210630\n2011-01-01", "2011-01-01\nunknown"},
		"abuse-mailbox":      {"a@example.net\nb@example.net # nights", "none|Jo <jo@example.net>|root@localhost|a@example.net, b@example.net"},
		"phone":              {"+27 21 555 0100|(021) 555-0100 ext. 12", "ask Jo|2.72156E+10"},
		"geofeed":            {"https://example.net/feed.csv", "http://example.net/feed.csv|example.net/feed.csv|https://a.example\nhttps://b.example"},
		"geoloc":             {"-1.29 36.82", "91 0|NaN 0|Nairobi"},
		"language":           {"sw|EN\nfr", "english|qq|eng"},
		"origin":             {"AS64496|as64496\nAS64497", "banana|64496|AS1-AS2|AS4294967296"},
		"terms-of-service":   {"https://registry.example/terms", "registry.example/terms"},
		"port43":             {"whois.example", "whois.example:43"},
		"delegated-country":  {"KE", "KE # x|XX"},
		"delegated-date":     {"20240131|00000000", "2024-01-31"},
		"delegated-status":   {"assigned", "legacy"},
		"delegated-registry": {"afrinic", "two words"},
	} {
		for value := range strings.SplitSeq(c.good+"|", "|") {
			if err := Check(name, value); err != nil {
				t.Error(err)
			}
		}
		for value := range strings.SplitSeq(c.bad, "|") {
			if Valid(name, value) {
				t.Errorf("%s=%q passes", name, value)
			}
		}
	}
}

func TestSlipsOfTypingAreReported(t *testing.T) {
	if CheckTyped("netname", "#N/A") == nil || CheckTyped("descr", "#1 shop") != nil || CheckTyped("country", "Kenya") == nil {
		t.Error("only a spreadsheet's errors and values that break a standard are wrong")
	}
	if CheckName("net-name") == nil || CheckName("email") == nil || CheckName("netname") != nil || CheckName("rack") != nil {
		t.Error("only near misses of interpreted names are wrong")
	}
}

func TestOnlyKnownFieldsArePublicWithoutConsent(t *testing.T) {
	values := map[string]string{
		"phonenumber": "1", "adminpassword": "x", "kontakt": "Jo", "e-mail": "jo@example.net", "address": "1 High St", "name": "Jo",
		"remarks": "write to jo@example.net", "admin-c": "Jo Bloggs", "tech-c": "JB1-EXAMPLE # nights", "auth": "MD5-PW x",
		"abuse-mailbox": "abuse@example.net", "descr": "rack @ hotel", "mobile": "",
	}
	for subject, want := range map[Subject]string{
		Numbers: "address admin-c adminpassword e-mail kontakt name phonenumber remarks",
		Holder:  "address admin-c adminpassword e-mail kontakt phonenumber remarks",
		Self:    "admin-c adminpassword kontakt phonenumber remarks",
	} {
		var d Disclosure
		for name, value := range values {
			d.Add(subject, name, value)
		}
		if got := d.Unaccepted([]string{"auth"}); !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("subject %d: got %q, want %s", subject, got, want)
		}
	}
}

func TestACounterIsNoDate(t *testing.T) {
	when := time.Date(2027, 1, 8, 23, 59, 0, 0, time.UTC)
	if got, ok := Drafted(entry.Stamp{Seq: uint64(when.UnixMicro())}); !ok || !got.Equal(when) {
		t.Errorf("got %v", got)
	}
	for _, seq := range []uint64{0, 7, uint64(when.AddDate(-42, 0, 0).UnixMicro()), 1<<64 - 1} {
		if got, ok := Drafted(entry.Stamp{Seq: seq}); ok {
			t.Errorf("%d reads as %v", seq, got)
		}
	}
}

func FuzzCheck(f *testing.F) {
	for _, value := range []string{"KE # x", "a@b.c\n", "@", "AS1.10", "1 2", "https://a", "20240131"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		for name := range standards {
			if err := Check(name, value); err != nil && !strings.HasPrefix(err.Error(), name) {
				t.Errorf("%q does not name %s", err, name)
			}
			Numbers.Public(name, value)
		}
	})
}
