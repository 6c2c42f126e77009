package dense

import (
	"fmt"

	"meridian.example/cadastre/internal/base/codec"
)

// PartNames and Sizes are for the trial only.
var PartNames = []string{"header", "kind", "form", "id", "seen", "seq", "index", "place", "span", "start", "signer", "value", "template", "word", "digits", "run", "blob", "length", "spelled", "random"}

// Sizes shows each column, and then each part's bytes.
func Sizes(coded []byte, column func(part string, plain []byte, packed int), visit func(string, int)) {
	r := newReader(coded, MaxCoded)
	in := codec.NewReader(coded[1:])
	for p := range parts {
		had := in.Len()
		in.Bytes()
		for range in.Count(1) {
			context, _, _, packed := in.Uint(), in.Uint(), in.Byte(), in.Bytes()
			name := PartNames[p]
			if p == partBlob {
				name += fmt.Sprint(" ", context/offsets)
			}
			column(name, r.columns[p][context], len(packed))
		}
		visit(PartNames[p], had-in.Len())
	}
}
