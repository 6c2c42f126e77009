package exporter

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

var benchRecords = flag.Int("records", 128_000, "the number of records in benchmarks")

// benchFiles writes a row for each 32 objects, with 30,000 holders at most.
func benchFiles(b *testing.B) []string {
	var rows, dump bytes.Buffer
	fmt.Fprintf(&rows, "2|example|1|%d|19990101|20260101|+0000\n", (*benchRecords+31)/32)
	for i := range *benchRecords {
		first, length := number.IPv4.Format(number.From64(uint64(i)<<8)), 24
		if i%32 == 0 {
			length = 19
			fmt.Fprintf(&rows, "example|BR|ipv4|%s|8192|20010203|allocated|H%05d\n", first, i/32%30000)
		}
		fmt.Fprintf(&dump, "inetnum: %s/%d\nnetname: NET-%d\ndescr: Customer %020d\ncountry: BR\nstatus: reassigned\nsource: EXAMPLE\n\n", first, length, i, i)
	}
	return saved(b, rows.String(), dump.String())
}

func BenchmarkFiles(b *testing.B) {
	files := benchFiles(b)
	var imported *importer.Result
	b.Run("Import", func(b *testing.B) {
		for b.Loop() {
			imported = must(importer.Options{}.Load(files...))
		}
	})
	if imported == nil {
		imported = must(importer.Options{}.Load(files...))
	}
	txn := state.Empty().Begin()
	rules.OpenEpoch(txn, rules.Epoch{Import: imported.First, Pool: new(entry.Setup)})
	for i, chunk := range slices.Collect(imported.Chunks) {
		rules.Import(txn, uint64(i), chunk)
	}
	view := View{State: txn.Commit()}
	for _, name := range []string{"delegated", "rpsl", "jsonl"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(must(ParseFormat(name, false)).Write(io.Discard, Past{}, view))
			}
		})
	}
}
