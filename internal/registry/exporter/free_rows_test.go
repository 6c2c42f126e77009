package exporter

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Registries allocate by bisection, to leave each block room to grow. Each such allocation cuts a record that the free row has.
func TestSparseAllocationsFromAnImportedRowAreNeverRefused(t *testing.T) {
	testenv.Slow(t)
	r := foundRegistry(t, importer.Options{}, saved(t, "2|example|1|2|||+0000\nexample|ZZ|ipv6|2c00::|12||available|\nexample|ZA|ipv4|10.1.0.0|256|20200101|allocated|A\n")...)
	holder := entry.ImportedHolder("A")
	r.do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: holder, Key: key("a")}}}, "trustee-0", "trustee-1", "trustee-2")
	for i := range uint64(12_000) {
		index, first := r.tree.Size+i, number.Number{Hi: 0x2c00<<48 | uint64(bits.Reverse16(uint16(i)))<<36}
		c := &entry.Change{Context: r.txn.Meta().Context, Stamp: entry.Stamp{Seen: index}, Op: &entry.Transfer{From: entry.Pool, To: holder, Range: number.Prefix(number.IPv6, first, 32)}}
		c.Sign(trusttest.Key("registrar"))
		c.Sign(trusttest.Key("a"))
		act := rules.NewAct(index, c.ID(), c, func(int) bool { return true })
		if err := rules.Admit(r.txn, act, time.Time{}); err != nil {
			t.Fatalf("allocation %d: %v", i, err)
		}
		rules.Apply(r.txn, act)
	}
	s := r.txn.Commit()
	for _, address := range []string{"2c00::1", "2c0f:ffff::1"} {
		if size := len(s.AppendProof(nil, state.Query{Kind: state.QueryNumbers, Range: parse(address)})); size > 4<<10 {
			t.Errorf("the proof for %s has %d bytes", address, size)
		}
	}
}

func TestAFreeRowWithNoRecordComesOutAsItWentIn(t *testing.T) {
	for _, style := range []string{"example|ZZ|%s||available|\n", "example||%s||available\n", "example||%s|00000000|available|\n"} {
		rows := "2|example|1|7|||+0000\nexample|ZA|ipv4|10.1.0.0|256|20200101|allocated|A\nexample||ipv6|2a00::|12||reserved|\nexample|ZZ|ipv6|2b00::|12|20200101|available|\n"
		for _, numbers := range []string{"asn|7|1", "ipv4|11.0.0.0|16777216", "ipv6|2c00::|13", "ipv6|2c08::|13"} {
			rows += fmt.Sprintf(style, numbers)
		}
		r := foundRegistry(t, importer.Options{}, saved(t, rows)...)
		r.seal()
		got := slices.DeleteFunc(dataRows(r.export("delegated", everything)), func(row string) bool { return strings.HasSuffix(row, "summary") })
		if !slices.Equal(got, dataRows(rows)) {
			t.Errorf("these rows:\n%s\ncome out as %q", rows, got)
		}
	}
}
