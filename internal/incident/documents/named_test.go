package documents

import (
	"bytes"
	"testing"

	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/document"
)

func FuzzParseNamed(f *testing.F) {
	f.Add(Named{{stitch.Span{First: 1, End: 9}, []document.Key{{Index: 3}, {Index: 8}}}}.Append(nil))
	f.Add([]byte{0, 9, 200})
	f.Fuzz(func(t *testing.T, b []byte) {
		named, err := ParseNamed(b)
		if err == nil && !bytes.Equal(named.Append(nil), b) {
			t.Errorf("%x is read as %v", b, named)
		}
	})
}
