package trust_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

func vouchedSizes(known []trust.KnownBase) (sizes []uint64) {
	for _, b := range known {
		if b.Vouched {
			sizes = append(sizes, b.Size)
		}
	}
	return sizes
}

func stolen(names ...string) (ruling rules.Ruling) {
	for _, name := range names {
		ruling.Stolen = append(ruling.Stolen, rules.Theft{Key: tt.Key(name).Public(), From: 90})
	}
	return ruling
}

func TestOnlyAQuorumOfTheNewestEpochVouches(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(4, 3))
	newest := trust.NewestToSigners(chain.Current())
	true3 := tt.Vouch(chain, 9, 4, 0, 2)
	want := []trust.KnownBase{{SignedBase: trust.SignedBase{BaseID: tt.Base(9), Epoch: 1, Signers: []string{"trustee-0", "trustee-2", "trustee-4"}}, Vouched: true}}
	spoilt := tt.Vouch(chain, 9, 0)
	spoilt[0].Signatures[0].Signature[3]++
	if got := chain.Bases(slices.Concat(spoilt, true3, spoilt), newest, rules.Ruling{}); !reflect.DeepEqual(got, want) {
		t.Fatalf("three trustees give %v", got)
	}

	everyoneElse := tt.Vouch(chain, 9, 0, 1)
	for _, name := range []string{"log-1", "registrar", "mirror-0", "witness-0", "witness-1", "witness-2", "witness-3"} {
		everyoneElse[0].Sign(tt.Key(name))
	}
	founding := tt.Escrowing(4, 3)
	founding.StateRoot[5]++
	onTheRecord := tt.Vouch(chain, 9, 0)
	onTheRecord[0].Signatures = chain.Current().Record.Signatures
	forADraft := tt.Approve(chain.Vouch(tt.Recovery(chain.Current(), log.Tree(9)), tt.Base(9)))
	for name, vouches := range map[string][]*trust.Vouch{
		"one trustee three times":          tt.Vouch(chain, 9, 1, 1, 1),
		"two trustees and every other key": everyoneElse,
		"three trustees for two bases":     slices.Concat(tt.Vouch(chain, 9, 0, 1), tt.Vouch(chain, 8, 2)),
		"the same keys, another registry":  tt.Vouch(tt.Found(t, founding), 9, 0, 1, 2),
		"signatures on the record":         onTheRecord,
		"a record that has not opened":     {forADraft},
	} {
		if got := vouchedSizes(chain.Bases(vouches, newest, rules.Ruling{})); got != nil {
			t.Errorf("%s: vouched %v", name, got)
		}
	}
	if got := chain.Bases(true3, newest, stolen("trustee-2")); got[0].Vouched || len(got[0].Signers) != 2 {
		t.Errorf("with a key that the draft rules stolen: %v", got)
	}

	later := tt.Extend(t, chain, tt.Recovery(chain.Current(), log.Tree(9)))
	newest = trust.NewestToSigners(later.Current())
	if got := later.Bases(append(true3, forADraft), newest, rules.Ruling{}); len(got) != 1 || got[0].Epoch != 2 || !got[0].Vouched {
		t.Errorf("once the draft has opened, only its vouch counts: %v", got)
	}
	if got := later.UpTo(1).Bases(true3, newest, rules.Ruling{}); got != nil {
		t.Errorf("a chain that is cut short believes a retired board: %v", got)
	}
}

func TestAStaleCheckpointShowsNoEpochToBeTheNewest(t *testing.T) {
	chain := standard(t)
	v, err := chain.Verify(cosigned(chain.Current(), 9, 25, 2))
	if err != nil {
		t.Fatal(err)
	}
	for age, want := range map[time.Duration]int{0: 1, trust.NewestFor: 1, trust.NewestFor + time.Second: 0} {
		if got := chain.Bases(tt.Vouch(chain, 9, 0, 1, 2), trust.NewestByCheckpoint(v, now.Add(age)), rules.Ruling{}); len(got) != want {
			t.Errorf("at an age of %v: %v", age, got)
		}
	}
}

// Twenty years of the largest log, with five heads proposed every month, and a record every year.
func TestThinningBoundsTheListAndTheExtraReplay(t *testing.T) {
	const month = 8_300_000
	random := rand.New(rand.NewPCG(1, 2))
	var all, kept []uint64
	for m := range uint64(240) {
		for range 5 {
			size := (m+1)*month + random.Uint64N(month/4)
			all, kept = append(all, size), append(kept, size)
		}
		slices.Sort(all)
		slices.Sort(kept)
		if m%12 != 11 {
			continue
		}
		worth, before := trust.WorthKeeping(kept), kept
		kept = nil
		for i, size := range before {
			if worth[i] {
				kept = append(kept, size)
			}
		}
		newest := all[len(all)-1]
		if len(kept) > 48 || kept[len(kept)-1] != newest {
			t.Fatalf("after %d months, %d are kept, up to %d of %d", m+1, len(kept), kept[len(kept)-1], newest)
		}
		for _, size := range all {
			after, _ := slices.BinarySearch(kept, size+1)
			if after == 0 || size-kept[after-1] > (newest-size)/3 {
				t.Fatalf("after %d months, no base is kept near %d: %v", m+1, size, kept)
			}
		}
	}
}

func FuzzParseVouches(f *testing.F) {
	chain := tt.Found(f, tt.Founding(1, 1, 1))
	vouches := append(tt.Vouch(chain, 7, 3), tt.Approve(chain.Vouch(chain.Current().Record, tt.Base(9))))
	whole := trust.MarshalVouches(vouches)
	saved := append([]byte("\ufeff"), bytes.ReplaceAll(whole, []byte("\n"), []byte("\r\n"))...)
	if got, err := trust.ParseVouches(saved); err != nil || !reflect.DeepEqual(got, vouches) {
		f.Fatal(got, err)
	}
	f.Add(whole)
	f.Add(whole[:len(whole)/2])
	f.Fuzz(func(t *testing.T, file []byte) {
		vouches, err := trust.ParseVouches(file)
		if err != nil {
			return
		}
		if again, err := trust.ParseVouches(trust.MarshalVouches(vouches)); err != nil || !reflect.DeepEqual(again, vouches) {
			t.Fatalf("it does not read back: %v", err)
		}
		chain.Bases(vouches, trust.NewestToSigners(chain.Current()), rules.Ruling{})
	})
}
