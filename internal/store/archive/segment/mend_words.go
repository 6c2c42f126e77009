package segment

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
)

// One damaged word spoils entries all over a chunk, so a Mender mends the dictionary
// itself, and the blocks stay as they are stored.

// maxDisputedRuns is how many runs of words are tried in every mixture, for one block.
const maxDisputedRuns = 6

// maxTried bounds the bytes that are decoded to try words, for one chunk. That is
// every mixture for ten usual blocks, and a few tenths of a second.
const maxTried = 256 << 20

// A wordRun is consecutive words on which two dictionaries differ, as a lost sector leaves.
type wordRun struct{ first, end int }

// mendWords takes from another dictionary the words that make more of the base's tiles
// true, and reports whether there were any.
func (m *Mender) mendWords(other []byte) (mended bool) {
	runs := differingRuns(m.words, other)
	var words []byte
	for block, g := range m.gaps {
		if g == nil || g.closed() {
			continue
		}
		if words == nil {
			words = bytes.Clone(m.words) // a dictionary that has been shown never changes
		}
		wrong := m.wrongTiles(block, m.decode(m.base.block(block), words))
		if wrong > 0 && m.tried <= maxTried {
			var better []wordRun
			better, wrong = m.bestRuns(block, wrong, words, other, usedRuns(runs, m.buf.block.wordUses))
			copyRuns(words, other, better)
			runs = differingRuns(words, other)
			mended = mended || len(better) > 0
		}
		if wrong == 0 {
			m.gaps[block] = nil
		}
	}
	if mended {
		m.words = words
		m.forgetBaseVersions()
	}
	return mended
}

// forgetBaseVersions has the gaps gather the base's entries again, as they now decode.
func (m *Mender) forgetBaseVersions() {
	for _, g := range m.gaps {
		if g != nil {
			g.hasBase = false
		}
	}
}

// bestRuns returns the fewest runs that leave the fewest wrong tiles in a block of the
// base, and that number. It leaves words as they were.
func (m *Mender) bestRuns(block, wrong int, words, other []byte, runs []wordRun) ([]wordRun, int) {
	var best []wordRun
	for _, some := range mixturesOf(runs) {
		copyRuns(words, other, some)
		before := m.decoded
		left := m.wrongTiles(block, m.decode(m.base.block(block), words))
		copyRuns(words, m.words, some)
		m.tried += m.decoded - before
		if left < wrong {
			best, wrong = some, left
		}
		if wrong == 0 || m.tried > maxTried {
			break
		}
	}
	return best, wrong
}

// mixturesOf returns the subsets that are worth a try, the smallest first.
func mixturesOf(runs []wordRun) (mixtures [][]wordRun) {
	if len(runs) > maxDisputedRuns {
		return [][]wordRun{runs}
	}
	for set := uint(1); set < 1<<len(runs); set++ {
		var some []wordRun
		for rest := set; rest != 0; rest &= rest - 1 {
			some = append(some, runs[bits.TrailingZeros(rest)])
		}
		mixtures = append(mixtures, some)
	}
	slices.SortStableFunc(mixtures, func(a, b []wordRun) int { return cmp.Compare(len(a), len(b)) })
	return mixtures
}

func differingRuns(a, b []byte) (runs []wordRun) {
	for n := range min(len(a), len(b)) / wordLen {
		if bytes.Equal(a[n*wordLen:][:wordLen], b[n*wordLen:][:wordLen]) {
			continue
		}
		if last := len(runs) - 1; last >= 0 && runs[last].end == n {
			runs[last].end++
		} else {
			runs = append(runs, wordRun{n, n + 1})
		}
	}
	return runs
}

// usedRuns returns the runs that hold any of the words with these numbers.
func usedRuns(runs []wordRun, numbers []uint32) []wordRun {
	if len(runs) == 0 {
		return nil
	}
	used := make([]bool, runs[len(runs)-1].end)
	for _, n := range numbers {
		if int(n) < len(used) {
			used[n] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(runs), func(r wordRun) bool { return !slices.Contains(used[r.first:r.end], true) })
}

func copyRuns(to, from []byte, runs []wordRun) {
	for _, r := range runs {
		copy(to[r.first*wordLen:r.end*wordLen], from[r.first*wordLen:])
	}
}

// maxRestored is how many of a chunk's blocks may be stored whole, at twice the room,
// to spare encoding it again.
const maxRestored = blockCount / 4

// blocksFor returns the chunk's table and blocks for a dictionary that differs in a few
// words, as those of mended chunks do: only the words that a chunk uses are mended.
func (p *Packed) blocksFor(words []byte) ([]byte, bool) {
	var own, other Buffer
	b := make([]byte, tableLen, len(p.Blocks))
	restored := 0
	for block := range blockCount {
		stored := p.block(block)
		entries := decodeLoosely(&own, stored, p.Words)
		if slices.EqualFunc(entries, decodeLoosely(&other, stored, words), bytes.Equal) {
			b = append(b, stored...)
		} else {
			b = appendWholeBlock(b, entries)
			restored++
		}
		if restored > maxRestored || len(b) > MaxPacked {
			return nil, false
		}
		endBlock(b, block)
	}
	return b, true
}
