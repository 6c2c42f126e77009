package stitch

import (
	"bytes"
	"slices"
)

// Two copies that are wrong by turns defeat every ranking by agreement. But an entry that
// was altered seldom still has signatures that hold, so one more mixture is worth a try:
// that of the versions which are sound. Like any guess, it counts only if it hashes.

// maxUntold is how many disputes in a row may have no sound version, or several, before
// the checks of a chunk stop. A rewritten history disputes every entry, and signs each.
const maxUntold = 16

// soundCopy returns the chunk with the sound version of each disputed entry. It returns
// an empty one if that tells no dispute.
func (set *copySet) soundCopy(chunk uint64) *chunkCopy {
	var entries, versions [][]byte
	told, untold := false, 0
	for place := 0; set.pool.Sound != nil && untold < maxUntold && set.pool.ctx.Err() == nil; place++ {
		versions = versions[:0]
		within := false
		for _, c := range set.copies {
			if place >= len(c.entries) {
				continue
			}
			within = true
			e := c.entries[place]
			if e != nil && !slices.ContainsFunc(versions, func(v []byte) bool { return bytes.Equal(v, e) }) {
				versions = append(versions, e)
			}
		}
		if !within {
			break
		}
		var chosen []byte
		if len(versions) > 0 {
			chosen = versions[0]
		}
		if len(versions) > 1 {
			sound := slices.DeleteFunc(versions, func(v []byte) bool { return !set.pool.Sound(v) })
			untold++
			if len(sound) == 1 {
				chosen, told, untold = sound[0], true, 0
			}
		}
		entries = append(entries, chosen)
	}
	if !told {
		entries = nil
	}
	return newCopy(chunk, entries, set.pool.GivenUp)
}
