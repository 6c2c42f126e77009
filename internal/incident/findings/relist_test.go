package findings

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

func TestChangesDescribedFromTheirLinesAreThoseThatWereWritten(t *testing.T) {
	var log [][]byte
	for n := range uint64(300) {
		change := &entry.Change{Op: &entry.AddNumbers{Range: number.Single(number.ASN, number.From64(n))}}
		change.Sign(sig.KeyFromSeed([32]byte{}))
		log = append(log, change.Bytes(), []byte(`junk,"when":`))
	}
	read := func(_ context.Context, first, count uint64) ([][]byte, error) { return log[first:][:count], nil }
	result, err := replay.Replay(t.Context(), replay.Log{
		Size: uint64(len(log)), Epochs: []rules.Epoch{{Version: rules.Version}}, NewReader: func() replay.Reader { return read },
	}, replay.Options{})
	if err != nil {
		t.Fatal(err)
	}
	f := new(Findings)
	f.Version, f.Classes = Version, map[verdict.Class]int{}
	f.AddReplay(result, 0)
	all := slices.Clone(f.Quarantine)
	f.Quarantine, f.ledger, f.lines = nil, result.Ledger, result.Ledger
	f.Marks = make(Marks, len(all))
	for i := range all {
		c := &all[i]
		c.Earlier = i%3 == 0
		if i%11 < 2 {
			c.Forged = rules.NoAuthority
		}
		if f.Marks.note(c, i); i%7 == 3 {
			f.Unlisted++
			continue
		}
		if i%5 < 2 {
			c.When.Before = time.Unix(int64(i), 0).UTC()
		}
		f.Quarantine = append(f.Quarantine, *c)
	}
	dir := t.TempDir()
	err = f.Write(dir)
	skimmed, errSkimmed := Skim(dir)
	if err := errors.Join(err, errSkimmed); err != nil || skimmed.foldedQuarantine == nil {
		t.Fatalf("the findings were not skimmed: %v", err)
	}
	same := func(a, b any) bool {
		first, _ := json.Marshal(a)
		second, _ := json.Marshal(b)
		return reflect.DeepEqual(first, second)
	}
	for _, unfolded := range []bool{false, true} {
		if got := slices.Collect(skimmed.Where(func(*Change) bool { return true })); !same(got, all) {
			t.Errorf("with the list unfolded (%t), all %d changes came as %d others", unfolded, len(all), len(got))
		}
		one := slices.Collect(skimmed.Where(func(c *Change) bool { return c.Range != nil && *c.Range == *all[110].Range }))
		if !same(one, all[110:111]) {
			t.Errorf("with the list unfolded (%t), one change came as %v", unfolded, one)
		}
		if err := skimmed.Unfold(); err != nil || !same(skimmed.Quarantine, f.Quarantine) {
			t.Errorf("the list unfolded differently: %v", err)
		}
	}
}
