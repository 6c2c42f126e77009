package explain

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

func block(text string) *number.Range {
	r, err := number.Parse(text)
	if err != nil {
		panic(err)
	}
	return &r
}

// caseOf has a log's size, and returns its reader.
func caseOf(log [][]byte) (Case, func() replay.Reader) {
	f := new(findings.Findings)
	f.Head.Size = uint64(len(log))
	return NewCase(f), func() replay.Reader {
		return func(_ context.Context, first, count uint64) ([][]byte, error) { return log[first : first+count], nil }
	}
}

func signed(op entry.Op, key *sig.PrivateKey) []byte {
	change := &entry.Change{Op: op}
	change.Sign(key)
	return change.Bytes()
}

func TestAKeysChangesComeInOrderAcrossChunksAndOnlyWithItsTrueSignature(t *testing.T) {
	key, other := sig.GenerateKey(), sig.GenerateKey()
	add := &entry.AddNumbers{Range: *block("192.0.2.0/24")}
	log := slices.Repeat([][]byte{signed(add, other)}, 5*replay.ChunkSize+7)
	want := []uint64{0, replay.ChunkSize - 1, replay.ChunkSize, 3*replay.ChunkSize + 5, uint64(len(log) - 1)}
	for _, index := range want {
		log[index] = signed(add, key)
	}
	log[1] = signed(&entry.RemoveContact{Key: key.Public()}, other) // names the key, and is not signed by it
	log[2] = signed(add, key)
	entry.ZeroSignatures(log[2], 1)
	c, newReader := caseOf(log)
	search := func(selection Selection) (got []uint64, acts *Acts, err error) {
		selection.Key = key.Public()
		acts, err = c.Signed(t.Context(), state.Empty(), Log{NewReader: newReader}, selection, func(a *Act) error {
			got = append(got, a.Index)
			return nil
		})
		return got, acts, err
	}
	if got, acts, err := search(Selection{}); err != nil || !slices.Equal(got, want) || acts.Count != len(want) || acts.FalselyNamed != 1 {
		t.Errorf("got %v, %+v and %v, want %v", got, acts, err, want)
	}
	if got, _, err := search(Selection{From: want[1], To: want[3]}); err != nil || !slices.Equal(got, want[1:4]) {
		t.Errorf("a stretch gave %v and %v", got, err)
	}
	if _, _, err := search(Selection{Since: time.Now()}); err == nil {
		t.Error("findings without dates were selected from by time")
	}
	log[9] = nil
	if _, _, err := search(Selection{}); err == nil || !strings.Contains(err.Error(), "entry 9") {
		t.Errorf("an entry that the sources have lost since the audit gave %v", err)
	}
	c.Missing = []stitch.Span{{First: 9, End: 10}}
	if _, acts, err := search(Selection{}); err != nil || !acts.Unread {
		t.Errorf("an entry that the audit went without gave %+v and %v", acts, err)
	}
}

func TestATimeSelectsEveryEntryThatMayBeOfIt(t *testing.T) {
	at := func(minute int) time.Time { return time.Date(2026, 3, 1, 0, minute, 0, 0, time.UTC) }
	c, _ := caseOf(make([][]byte, 40))
	c.Calendar = dating.Calendar{
		{End: 10, Period: dating.Period{Before: at(10)}}, {End: 20, Period: dating.Period{After: at(10), Before: at(20)}},
		{End: 30, Period: dating.Period{After: at(20), Before: at(30)}}, {End: 40, Period: dating.Period{After: at(30)}},
	}
	for selection, want := range map[*Selection]stitch.Span{
		{Since: at(15)}: {First: 10, End: 40}, {Since: at(20).Add(time.Millisecond)}: {First: 10, End: 40}, {Since: at(59)}: {First: 30, End: 40},
		{Until: at(15)}: {End: 20}, {Since: at(21), Until: at(22)}: {First: 20, End: 30},
	} {
		if got, err := c.spanOf(*selection); got != want || err != nil {
			t.Errorf("%v to %v is %v, want %v: %v", selection.Since, selection.Until, got, want, err)
		}
	}
}

func TestAThiefWhoseOwnKeyIsRuledStolenIsNoVictim(t *testing.T) {
	victim, thief, buyer, old := entry.HolderID{1}, entry.HolderID{2}, entry.HolderID{3}, entry.HolderID{4}
	c, _ := caseOf(nil)
	c.Holders = map[entry.HolderID]findings.Holder{victim: {Exists: true}, thief: {Exists: true, LostKeys: 1}, buyer: {Exists: true}, old: {Exists: true}}
	sale := func(class verdict.Class, from, to entry.HolderID, numbers string) *findings.Change {
		c.Quarantine = append(c.Quarantine, findings.Change{
			Index: uint64(len(c.Quarantine)), Class: class, Fault: rules.NoAuthority, Op: "transfer", Parties: []entry.HolderID{from, to}, Range: block(numbers),
		})
		return &c.Quarantine[len(c.Quarantine)-1]
	}
	sale(verdict.Unauthorized, old, thief, "10.9.0.0/16").Earlier = true
	sale(verdict.Unauthorized, victim, thief, "10.0.0.0/24")
	sale(verdict.Voided, thief, victim, "10.0.0.0/24")
	sale(verdict.Unauthorized, victim, thief, "10.0.0.0/24")
	sale(verdict.Unauthorized, victim, thief, "2001:db8::/32")
	sale(verdict.Voided, thief, buyer, "10.0.0.0/25")
	var text strings.Builder
	c.Impact().WriteText(&text, 0)
	for _, want := range []string{
		"3 proven forgeries, 2 changes by", "rightful holders: 256 IPv4 addresses and 65,536 IPv6 /48s.",
		"Victims (1):\n  " + victim.Short() + ": 4 changes undone; gets back 256 IPv4 addresses and 65,536 IPv6 /48s\n",
		"voided change (1):\n  " + thief.Short(), "taken (1):\n  " + buyer.Short() + ": 1 change undone; gives up 128 IPv4 addresses\n",
	} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("it lacks %q:\n%s", want, &text)
		}
	}
}

func TestARangeSetAgreesWithABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set RangeSet
	var has [1 << 15]bool
	for range 5000 {
		first := random.Uint64N(uint64(len(has)) - 16)
		last := first + random.Uint64N(16)
		r, want := number.Range{Family: number.ASN, First: number.From64(first), Last: number.From64(last)}, int64(0)
		for n := first; n <= last; n++ {
			if !has[n] {
				want++
			}
			has[n] = true
		}
		if got := set.without(Amount{r}).Count(number.ASN); got.Int64() != want {
			t.Fatalf("%v has %v numbers outside the set, want %d", r, got, want)
		}
		set.Add(r)
	}
}

func TestASelectionTooLongForARecordIsRefusedAndNotCutShort(t *testing.T) {
	d := Drafter{rule: Void}
	for i := range uint64(mostNamed) {
		if err := d.Add(&Act{Index: i}); err != nil {
			t.Fatal(err)
		}
	}
	if d.Add(&Act{Index: mostNamed}) == nil {
		t.Error("one more was taken")
	}
}

func TestAHolderThatNeverHadAKeyIsNotSaidToNeedANewOne(t *testing.T) {
	for lost, want := range []string{"had no key to begin with", "needs a new key"} {
		touched := Touched{Holder: findings.Holder{Exists: true, Keyless: true, LostKeys: lost}}
		if got := touched.Outcome(); !strings.HasSuffix(got, want) {
			t.Errorf("with %d keys lost: %s", lost, got)
		}
	}
}
