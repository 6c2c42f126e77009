package segment

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

const (
	// A word of the dictionary is a holder and a key that signs for it.
	wordLen = 64
	// maxWords bounds a dictionary at 64 MiB. Entries that would outgrow it
	// are stored whole.
	maxWords = 1 << 20
)

// words is the dictionary of a segment being written. It only grows, so that
// finished chunks stay valid.
type words struct {
	data   []byte
	number map[[wordLen]byte]uint32
	halves [2]map[[32]byte]uint32 // some word with this holder, and with this key
	// indexed counts the words that those two have.
	indexed uint32
}

func newWords() words {
	return words{number: map[[wordLen]byte]uint32{}, halves: [2]map[[32]byte]uint32{{}, {}}}
}

func (w *words) count() int        { return len(w.data) / wordLen }
func (w *words) from(n int) []byte { return w.data[n*wordLen:] }

// load adds words without indexing them, which only an encoder needs.
func (w *words) load(data []byte) { w.data = append(w.data, data...) }

// index brings number and halves up to date.
func (w *words) index() {
	for ; w.indexed < uint32(w.count()); w.indexed++ {
		word, n := [wordLen]byte(w.from(int(w.indexed))), w.indexed
		w.number[word], w.halves[0][[32]byte(word[:])], w.halves[1][[32]byte(word[32:])] = n, n, n
	}
}

func (w *words) add(word [wordLen]byte) uint32 {
	w.load(word[:])
	w.index()
	return w.indexed - 1
}

// pair returns the number of the word for a holder and a key.
func (w *words) pair(holder entry.HolderID, key sig.PublicKey) uint32 {
	var word [wordLen]byte
	copy(word[:], holder[:])
	copy(word[32:], key[:])
	if n, ok := w.number[word]; ok {
		return n
	}
	return w.add(word)
}
