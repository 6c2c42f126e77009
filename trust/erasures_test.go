package trust_test

import (
	"bytes"
	"testing"

	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func FuzzParseErasures(f *testing.F) {
	e := trusttest.Found(f, trusttest.Founding(1, 1, 1)).Current()
	whole := trusttest.Approve(e.Erasures([]trust.Erasure{{By: 9, Index: 4}, {By: 12, Index: 5, Document: trust.Hash{1}}})).Marshal()
	if _, err := trust.ParseErasures(bytes.ReplaceAll(whole, []byte("\n"), []byte("\r\n"))); err != nil {
		f.Fatal(err)
	}
	f.Add(whole)
	f.Add(whole[:len(whole)/2])
	f.Fuzz(func(t *testing.T, file []byte) {
		s, err := trust.ParseErasures(file)
		if err != nil {
			return
		}
		if again, err := trust.ParseErasures(s.Marshal()); err != nil || again.Digest() != s.Digest() {
			t.Fatalf("it does not read back: %v", err)
		}
	})
}
