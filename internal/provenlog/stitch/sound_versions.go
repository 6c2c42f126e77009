package stitch

import "slices"

// Two copies that are wrong by turns defeat every ranking by agreement. But an entry that
// was altered seldom still has signatures that hold, so one more mixture is worth a try:
// that of the versions which are sound. Like any guess, it counts only if it hashes.

// maxUntold is how many disputes in a row may have no sound version, or several, before
// the checks of a chunk stop. A rewritten history disputes every entry, and signs each.
const maxUntold = 16

// soundCopy returns the hashes of the chunk with the sound version of each disputed entry. It returns
// none if that tells no dispute.
func (set *copySet) soundCopy(chunk uint64) *chunkCopy {
	var leaves []Hash
	var versions []*chunkCopy
	load, told, untold := loader{}, false, 0
	for place := 0; set.pool.Sound != nil && untold < maxUntold && set.pool.ctx.Err() == nil; place++ {
		versions = versions[:0]
		within := false
		for _, c := range set.copies {
			within = within || place < c.len()
			h := c.leaf(place)
			if h != (Hash{}) && !slices.ContainsFunc(versions, func(v *chunkCopy) bool { return v.leaf(place) == h }) {
				versions = append(versions, c)
			}
		}
		if !within {
			break
		}
		var chosen Hash
		if len(versions) > 0 {
			chosen = versions[0].leaf(place)
		}
		if len(versions) > 1 {
			sound := slices.DeleteFunc(versions, func(v *chunkCopy) bool {
				e := load.entry(v, place)
				return e == nil || !set.pool.Sound(e)
			})
			untold++
			if len(sound) == 1 {
				chosen, told, untold = sound[0].leaf(place), true, 0
			}
		}
		leaves = append(leaves, chosen)
	}
	if !told {
		leaves = nil
	}
	return hashedCopy(chunk, leaves, set.pool.GivenUp)
}
