package rpsl

import (
	"slices"
	"testing"
	"time"
)

func TestCommentsAndRepeatsDoNotHideAValue(t *testing.T) {
	earliest, latest := Dates("noc@example.net 20210630 # moved\n2011-01-01\nunknown\n2015-03-04T05:06:07Z")
	for _, c := range [][2]string{
		{Country("eu # used in several countries"), "EU"},
		{Country("# none yet\nKE"), "KE"},
		{Country("12"), ""},
		{Word("ASSIGNED PA #since 2019"), "ASSIGNED PA"},
		{Name("ALPHA-NET # renamed"), "ALPHA-NET"},
		{Name("Shop #2"), "Shop #2"},
		{earliest.Format(time.DateOnly), "2011-01-01"},
		{latest.Format(time.DateOnly), "2021-06-30"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}

func TestValuesThatReadersCannotUseAreReported(t *testing.T) {
	for _, c := range []struct {
		name, value string
		usable      bool
	}{
		{"country", "Kenya", false}, {"country", "ke", true}, {"country", "", true},
		{"created", "31/01/2024", false}, {"created", "45322", false}, {"created", "31012020", false}, {"created", "2024-01-31", true},
		{"terms-of-service", "registry.example/terms", false}, {"terms-of-service", "https://registry.example/terms", true}, {"port43", "whois.example:43", false},
		{"netname", "#N/A", false}, {"descr", "#1 shop", true},
		{"abuse-mailbox", "none", false}, {"abuse-mailbox", "a@example.net\nb@example.net # nights", true},
	} {
		if err := CheckValue(c.name, c.value); (err == nil) != c.usable {
			t.Errorf("%s=%q: got %v", c.name, c.value, err)
		}
	}
	if CheckName("net-name") == nil || CheckName("email") == nil || CheckName("netname") != nil || CheckName("rack") != nil {
		t.Error("only near misses of interpreted names are wrong")
	}
}

func TestPersonalDataIsFoundByNameOrByValue(t *testing.T) {
	var d Disclosure
	for name, value := range map[string]string{
		"e-mail": "x", "customer-phone2": "1", "auth": "MD5-PW x", "fax-no": "2", "remarks": "write to jo@example.net",
		"abuse-mailbox": "abuse@example.net", "descr": "rack @ hotel", "hotel": "Grand", "mobile": "",
	} {
		d.Add(name, value)
	}
	if got, want := d.Unaccepted([]string{"fax-no"}), []string{"auth", "customer-phone2", "e-mail", "remarks"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
