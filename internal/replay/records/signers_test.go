package records

import (
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/internal/replay/table"
)

// The dictionaries repeat their words, as a hostile one may.
func TestARevokedWordNeverFindsTheEditorThatTookItsCell(t *testing.T) {
	const distinct, numbers = 6, 20
	random := rand.New(rand.NewPCG(1, 2))
	var all editors
	var granted [distinct]bool
	for step := range 20000 {
		if step%500 == 0 {
			var words []byte
			for range numbers {
				w := word{byte(random.IntN(distinct))}
				words = append(words, w[:]...)
			}
			all.use(words)
		}
		n := random.IntN(distinct)
		w := &word{byte(n)}
		if granted[n] && random.IntN(2) == 0 {
			all.revoke(table.Hash(w), w)
			granted[n] = false
		} else {
			all.grant(table.Hash(w), w, editor{holder: uint32(n)})
			granted[n] = true
		}
		number := uint32(random.IntN(numbers))
		e, want := all.numbered(number), all.word(number)[0]
		if (e != nil) != granted[want] || e != nil && e.holder != uint32(want) {
			t.Fatalf("step %d: word %d, granted %t, gives %+v", step, want, granted[want], e)
		}
	}
}
