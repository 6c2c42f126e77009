package intruder_test

import (
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/number"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func addition(first, last uint64) entry.Op {
	r := number.Single(number.ASN, number.From64(first))
	r.Last = number.From64(last)
	return &entry.AddNumbers{Range: r}
}

func TestForgeryThatHalfAppliesLeavesNoTrace(t *testing.T) {
	c, err := cluster.Create(cluster.Options{Dir: t.TempDir(), Witnesses: 4})
	must(t, err)
	chain, err := c.Chain()
	must(t, err)
	keys, err := cluster.ReadKeys(c.Keys.Log, c.Keys.Registrars[0])
	must(t, err)
	const first = 4_290_000_000
	sealAfter := func(doomed ...entry.Op) checkpoint.Tree {
		dir := t.TempDir()
		a, err := archive.Open(dir, archive.Options{Trust: chain, Seed: c.FoundingSeed()})
		must(t, err)
		must(t, a.Close())
		in, err := intruder.Break(dir, chain, keys[0])
		must(t, err)
		defer in.Close()
		_, err = in.Log(addition(first, first+1), keys[1:])
		must(t, err)
		for _, op := range doomed {
			if _, err := in.Log(op, keys[1:]); err == nil {
				t.Fatalf("it logged %s", op)
			}
		}
		signed, err := in.Seal()
		must(t, err)
		return signed.Tree
	}
	if sealAfter(addition(first, first+3)) != sealAfter() {
		t.Fatal("the seal covers numbers that no entry added")
	}
}
