package records

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/table"
)

// A word is a holder and a key.
type word [stage.WordSize]byte

func (w *word) set(id *entry.HolderID, key []byte) {
	codec.Copy32(w[:], id[:])
	codec.Copy32(w[len(id):], key)
}

// An editor is a contact that has the edit role.
type editor struct {
	holder uint32
	// signer is as in rules.Write.
	signer uint32
	// number is the only place of editors.byNumber that may point to it.
	number uint32
	// ordinary says that its signature makes no order, and that no ruling discounts it.
	ordinary bool
	// title is where its last new record lay. The next is often there too.
	title *title
}

// editors finds them by their words, and by a chunk's numbers for those.
type editors struct {
	byWord table.Table[word, editor]
	// byNumber remembers the editor of each of words, where one has been found.
	words    []byte
	byNumber []*editor
}

func (all *editors) find(w *word) *editor {
	if c := all.byWord.Find(table.Hash(w), w); c != nil {
		return &c.Value
	}
	return nil
}

func (all *editors) grant(hash uint32, w *word, e editor) {
	place := &all.byWord.Get(hash, w).Value
	e.number = place.number
	*place = e
}

// revoke frees the editor's cell at once, while it is in the cache. The next grant takes
// it, so the table stays small however often keys are replaced.
func (all *editors) revoke(hash uint32, w *word) {
	if e := &all.byWord.Find(hash, w).Value; all.isRemembered(e) {
		all.byNumber[e.number] = nil
	}
	all.byWord.Remove(hash, w)
}

func (all *editors) isRemembered(e *editor) bool {
	return int(e.number) < len(all.byNumber) && all.byNumber[e.number] == e
}

// remember keeps one number for each editor, though a hostile dictionary may repeat a word.
func (all *editors) remember(number uint32, e *editor) {
	if all.isRemembered(e) {
		all.byNumber[e.number] = nil
	}
	all.byNumber[number], e.number = e, number
}

// use takes the words of the next chunk.
func (all *editors) use(words []byte) {
	if len(words) > 0 && (len(all.words) == 0 || &all.words[0] != &words[0]) {
		clear(all.byNumber)
		all.byNumber, all.words = all.byNumber[:0], nil
	}
	if n := len(words) / stage.WordSize; n > len(all.byNumber) {
		all.words, all.byNumber = words, slices.Grow(all.byNumber, n-len(all.byNumber))[:n]
	}
}

func (all *editors) word(number uint32) *word { return (*word)(all.words[int(number)*stage.WordSize:]) }

// numbered returns the editor of a word, or nil.
func (all *editors) numbered(number uint32) *editor {
	if all.byNumber[number] == nil {
		if e := all.find(all.word(number)); e != nil {
			all.remember(number, e)
		}
	}
	return all.byNumber[number]
}

// fetch looks up the signers of a group in steps, so that the misses of each step overlap.
// The caller keeps the result only so that the reads are not optimized away.
func (all *editors) fetch(group []stage.Tuple) (sum uint64) {
	var numbers, hashes [groupSize]uint32
	unknown := numbers[:0]
	var known [groupSize]*editor
	for i := range group {
		if group[i].Shape != stage.NoShape {
			known[i] = all.byNumber[group[i].Word]
		}
	}
	for i, e := range known[:len(group)] {
		if e != nil {
			sum += uint64(e.holder) + uint64(e.number)
		} else if group[i].Shape != stage.NoShape {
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
			all.remember(number, &c.Value)
		}
	}
	return sum
}
