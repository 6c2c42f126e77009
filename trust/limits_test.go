package trust_test

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// junk returns statements of the largest size, each made of something that costs far more parsed than as text.
func junk() map[string][]byte {
	fill := func(before, unit, after string) []byte {
		return []byte("cadastre record v1\nepoch 2\n" + before + strings.Repeat(unit, (trust.MaxFileBytes-100)/len(unit)) + after)
	}
	return map[string][]byte{
		"letters":    fill("", "a\n", ""),
		"stock":      fill("", "stock a\n", ""),
		"sections":   fill("", "cadastre record v1\n", ""),
		"exceptions": fill(`stolen {"except":[`, "1,", "1]}\n"),
		"contacts":   fill(`pool {"contacts":[`, "{},", "{}]}\n"),
	}
}

func TestJunkStatementTakesBoundedMemory(t *testing.T) {
	for name, file := range junk() {
		var err error
		if cost := allocated(func() { _, err = trust.ParseBundle(file) }); err == nil || cost > 10*trust.MaxFileBytes {
			t.Errorf("%s: %d MiB were allocated, for %.100v", name, cost>>20, err)
		}
	}
}

func TestUnsignedStatementIsRefusedUnparsed(t *testing.T) {
	testenv.Slow(t)
	chain := tt.Found(t, tt.Founding(4, 3, 0))
	for name, file := range junk() {
		var err error
		if cost := allocated(func() { _, err = chain.ParseBundle(file) }); !errors.Is(err, trust.ErrNotApproved) || cost > 1<<20 {
			t.Errorf("%s: %d MiB were allocated, for %.100v", name, cost>>20, err)
		}
	}
}

func TestSignedBundleIsParsedAsByAnyone(t *testing.T) {
	founded := tt.Found(t, tt.Founding(4, 3, 0))
	chain := founded
	for size := range uint64(3) {
		chain = tt.Extend(t, chain, tt.Recovery(chain.Current(), tt.NewLog(100, 100).Tree(10*size+10)))
	}
	order := tt.Approve(chain.Current().Fence("test"))
	for after := range uint64(5) {
		want := trust.Bundle{Records: chain.Records(after), Fence: order}.Marshal()
		mailed := "\ufeff# a comment\n" + strings.ReplaceAll(string(want), "\n", " \r\n\n")
		got, err := founded.ParseBundle([]byte(mailed))
		if after > 1 && !errors.Is(err, trust.ErrGap) || after <= 1 && (err != nil || string(got.Marshal()) != string(want)) {
			t.Errorf("the records after %d: %v", after, err)
		}
	}
	twice := trust.Bundle{Records: []*trust.Record{chain.Epoch(2).Record, chain.Epoch(2).Record}}.Marshal()
	if _, err := founded.ParseBundle(twice); err == nil {
		t.Error("a record can be repeated, and each copy costs its checks")
	}
}
