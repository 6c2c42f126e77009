package records

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/table"
)

// A word is a holder and a key.
type word [stage.WordSize]byte

func wordOf(id *entry.HolderID, key []byte) (w word) {
	copy(w[copy(w[:], id[:]):], key)
	return w
}

// An editor is a contact that has the edit role, or lately had it.
type editor struct {
	holder uint32
	// signer is as in rules.Write.
	signer uint32
	// edits says that it has the role. ordinary adds that its signature makes no order,
	// and that no ruling discounts it.
	edits, ordinary bool
	// title is where its last new record lay. The next is often there too.
	title *title
}

// editors finds them by their words, and by a chunk's numbers for those.
type editors struct {
	byWord table.Table[word, editor]
	// byNumber remembers the editor of each of words, where one has been found.
	words    []byte
	byNumber []*editor
	// retired lost the role. They stay in the table while byNumber may point to them.
	retired []word
}

func (all *editors) find(w *word) *editor {
	if c := all.byWord.Find(table.Hash(w), w); c != nil {
		return &c.Value
	}
	return nil
}

func (all *editors) grant(w *word, e editor) { all.byWord.Get(table.Hash(w), w).Value = e }

func (all *editors) revoke(w *word) {
	*all.find(w) = editor{}
	all.retired = append(all.retired, *w)
}

// use takes the words of the next chunk.
func (all *editors) use(words []byte) {
	const mostRetired = 1 << 16
	replaced := len(words) > 0 && (len(all.words) == 0 || &all.words[0] != &words[0])
	if replaced || len(all.retired) > mostRetired {
		clear(all.byNumber)
		all.byNumber, all.words = all.byNumber[:0], nil
		for i := range all.retired {
			w := &all.retired[i]
			if e := all.find(w); e != nil && !e.edits {
				all.byWord.Remove(table.Hash(w), w)
			}
		}
		all.retired = all.retired[:0]
	}
	if n := len(words) / stage.WordSize; n > len(all.byNumber) {
		all.words, all.byNumber = words, slices.Grow(all.byNumber, n-len(all.byNumber))[:n]
	}
}

func (all *editors) word(number uint32) *word { return (*word)(all.words[int(number)*stage.WordSize:]) }

// numbered returns the editor of a word, or nil.
func (all *editors) numbered(number uint32) *editor {
	if all.byNumber[number] == nil {
		all.byNumber[number] = all.find(all.word(number))
	}
	return all.byNumber[number]
}

// fetch looks up the signers of a group in steps, so that the misses of each step overlap.
// The caller keeps the result only so that the reads are not optimized away.
func (all *editors) fetch(group []stage.Tuple) (sum uint64) {
	var numbers, hashes [groupSize]uint32
	unknown := numbers[:0]
	for i := range group {
		if group[i].Shape == stage.NoShape {
			continue
		}
		if e := all.byNumber[group[i].Word]; e != nil {
			sum += uint64(e.holder)
		} else {
			unknown = append(unknown, group[i].Word)
			sum += uint64(all.word(group[i].Word)[0])
		}
	}
	for i, number := range unknown {
		hashes[i] = table.Hash(all.word(number))
		sum += uint64(all.byWord.Warm(hashes[i]))
	}
	for _, hash := range hashes[:len(unknown)] {
		if c := all.byWord.Guess(hash); c != nil {
			sum += uint64(c.Key[0]) + uint64(c.Value.holder)
		}
	}
	for i, number := range unknown {
		if c := all.byWord.Find(hashes[i], all.word(number)); c != nil {
			all.byNumber[number] = &c.Value
		}
	}
	return sum
}
