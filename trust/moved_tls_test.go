package trust

import (
	"slices"
	"testing"
)

func TestAddressOverTLSReplacesThePlainURL(t *testing.T) {
	moved := Addresses{Replicas: []string{"https://a.example:7380"}}
	got := moved.apply(&Config{Replicas: []string{"http://a.example:7380", "http://b.example:7380"}}).Replicas
	if want := []string{"https://a.example:7380", "http://b.example:7380"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
