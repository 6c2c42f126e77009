package importer

import "testing"

func FuzzParseAges(f *testing.F) {
	f.Add("inetnum 2021-01-01T00:00:00Z 3 2022-01-01T00:00:00Z\nroute 0001-01-01T00:00:00Z 0 2022-01-01T00:00:00Z")
	f.Add("route 2021-01-01T00:00:00Z")
	f.Fuzz(func(t *testing.T, value string) {
		if ages, ok := ParseAges(value); ok && ages.String() != value || !ok && len(ages) > 0 {
			t.Errorf("%q is read as %v", value, ages)
		}
	})
}
