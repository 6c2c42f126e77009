package importer

import (
	"strings"
	"testing"
)

func FuzzParseAges(f *testing.F) {
	f.Add("inetnum 2021-01-01T00:00:00Z 3 2022-01-01T00:00:00Z\nroute 0001-01-01T00:00:00Z 0 2022-01-01T00:00:00Z")
	f.Add("route 2021-01-01T00:00:00Z")
	f.Fuzz(func(t *testing.T, value string) {
		if ages, ok := ParseAges(value); ok && ages.String() != value || !ok && len(ages) > 0 {
			t.Errorf("%q is read as %v", value, ages)
		}
	})
}

func TestNoDumpCanNameTheHolderThatKeepsTheDates(t *testing.T) {
	rows, _ := registry(1)
	const name = "other-registry-old-database"
	for what, files := range map[string][]string{
		"an id":                 {"inetnum: 10.0.0.0/24\norg: " + name + "\n"},
		"an organisation's key": {rows, "organisation: " + name + "\n\ninetnum: 10.0.0.0/24\norg: " + name + "\n"},
	} {
		if _, err := loadWith(t, Options{}, files...); err == nil || !strings.Contains(err.Error(), "a meaning of its own") {
			t.Errorf("as %s: got %v", what, err)
		}
	}
}
