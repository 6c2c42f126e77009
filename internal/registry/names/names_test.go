package names

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A crowd has holders, changes and entries whose names run into one another.
type crowd struct {
	handles map[entry.HolderID]string
	holders []entry.HolderID
	changes []entry.ID
	size    uint64
}

// someID is often all decimal, as one real ID in 43 is for its first eight digits.
func someID(rng *rand.Rand) (id entry.Hash) {
	decimal := rng.IntN(2) == 0
	for i := range id {
		if id[i] = byte(rng.IntN(256)); decimal {
			id[i] = byte(rng.IntN(10)<<4 | rng.IntN(10))
		}
	}
	return id
}

func newCrowd(rng *rand.Rand) *crowd {
	c := &crowd{handles: map[entry.HolderID]string{}, size: []uint64{100, 50_000_000, 600_000_000}[rng.IntN(3)]}
	for range 6 {
		c.changes = append(c.changes, someID(rng))
		c.holders = append(c.holders, someID(rng))
	}
	for i, id := range c.holders {
		other, change := c.holders[rng.IntN(len(c.holders))], c.changes[rng.IntN(len(c.changes))]
		squats := []string{
			fmt.Sprint("MEMBER-", i), fmt.Sprint("MEMBER-", i), "", "acme", "ACME", "pool", "42", "AS42", "10.0.0.0/24", "entry:42",
			other.Short(), strings.ToUpper(other.Short()), other.String(), "holder:" + other.String(), change.Short(), change.String()[:8], "change:" + change.Short(),
		}
		c.handles[id] = squats[rng.IntN(len(squats))]
	}
	return c
}

func (c *crowd) directory() Directory {
	d := In(state.Empty(), c.handles)
	d.HasEntry = func(index uint64) bool { return index < c.size }
	d.HasChange = func(digits string) bool {
		return slices.ContainsFunc(c.changes, func(id entry.ID) bool { return strings.HasPrefix(id.String(), digits) })
	}
	return d
}

func same(a, b Reading) bool {
	a.ByHandle = b.ByHandle
	return a == b
}

func TestAPrintedNameMeansItsObjectOrIsRefusedWithASpellingThatDoes(t *testing.T) {
	refused, accepted := 0, 0
	for seed := range uint64(300) {
		c := newCrowd(rand.New(rand.NewPCG(seed, 1)))
		d := c.directory()
		check := func(text string, want Reading) {
			t.Helper()
			got, err := d.One(text, Any)
			if err == nil {
				if accepted++; !same(got, want) {
					t.Fatalf("seed %d: %q is taken for %s, and was printed for %s", seed, text, got, want)
				}
				return
			}
			refused++
			var doubt *AmbiguousError
			if !errors.As(err, &doubt) || len(doubt.Readings) < 2 || !slices.ContainsFunc(doubt.Readings, func(r Reading) bool { return same(r, want) }) {
				t.Fatalf("seed %d: the refusal of %q does not offer %s: %v", seed, text, want, err)
			}
			for _, r := range doubt.Readings {
				// An intruder's handle can spell numbers, so a command that acts on numbers asks for those alone.
				kinds := map[bool]Kind{true: Numbers, false: Any}[r.Kind == Numbers]
				if again, err := d.One(r.Spelling(), kinds); err != nil || !same(again, r) {
					t.Fatalf("seed %d: the spelling %q gives %s, %v", seed, r.Spelling(), again, err)
				}
			}
		}
		for id, handle := range c.handles {
			holder := Reading{Kind: Holder, Holder: id}
			check(id.Short(), holder)
			check(id.String(), holder)
			check("holder:"+id.Short(), holder)
			if handle != "" && len(handle) < 64 && handle != "pool" {
				check("holder:"+handle, holder)
			}
		}
		for _, id := range c.changes {
			for _, digits := range []int{8, 12, 16, 64} {
				check(id.String()[:digits], Reading{Kind: Change, Digits: id.String()[:digits]})
			}
		}
		check("42", Reading{Kind: Entry, Index: 42})
		check("pool", Reading{Kind: Holder, Holder: entry.Pool})
	}
	if refused < 1000 || accepted < 1000 {
		t.Errorf("%d names were refused and %d accepted, which tries too little", refused, accepted)
	}
}

func TestAClientTakesNoShortIdentityForAHandle(t *testing.T) {
	squatter := entry.Sum("squatter", nil)
	for _, ids := range [][]entry.HolderID{nil, {squatter}} {
		d := Directory{Handles: func(string) []entry.HolderID { return ids }}
		for _, text := range []string{"86dbdb1ba0bfb097", "holder:86DBDB1BA0BFB097", "8612341234512345"} {
			if got, err := d.One(text, Holder); !errors.As(err, new(*AmbiguousError)) || !strings.Contains(err.Error(), "64 digits") {
				t.Errorf("%s gives %s, %v", text, got, err)
			}
		}
	}
	// Registries' own opaque ids have 8 or 32 hexadecimal digits.
	d := Directory{Handles: func(string) []entry.HolderID { return []entry.HolderID{squatter} }}
	for _, text := range []string{"A9123456", strings.Repeat("a1", 16)} {
		if got, err := d.One(text, Holder); err != nil || got.Holder != squatter {
			t.Errorf("%s gives %s, %v", text, got, err)
		}
	}
}

func TestAMappedAddressAlsoMeansItsIPv4Address(t *testing.T) {
	got := Directory{}.Readings("::ffff:10.0.1.5", Any)
	if len(got) != 2 || got[0].Range.Family != number.IPv6 || got[1].Spelling() != "10.0.1.5" {
		t.Errorf("the readings are %v", got)
	}
}

func FuzzReadings(f *testing.F) {
	c := newCrowd(rand.New(rand.NewPCG(1, 1)))
	for _, text := range []string{"", "holder:", "entry:", "entry:7", "change:" + c.changes[0].Short(), c.holders[0].Short(), "::ffff:1.2.3.4", "00000042"} {
		f.Add(text)
	}
	d := c.directory()
	f.Fuzz(func(t *testing.T, text string) {
		for _, r := range d.Readings(text, Any) {
			if again := d.Readings(r.Spelling(), r.Kind); len(again) == 0 || !same(again[0], r) {
				t.Errorf("%q reads as %s, whose spelling reads as %v", text, r, again)
			}
		}
	})
}
