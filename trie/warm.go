package trie

// Warm brings the paths to some keys into the processor's cache. It walks them side by side, so that their misses overlap.
func (x *Txn) Warm(keys []Key) {
	const together = 32
	for ; len(keys) > 0; keys = keys[min(len(keys), together):] {
		var at [together]*node
		for i := range min(len(keys), together) {
			at[i] = x.root
		}
		for walking := true; walking; {
			walking = false
			for i, n := range at {
				if n != nil && int(n.bits) < keys[i].Bits {
					at[i], walking = n.child[keys[i].bit(int(n.bits))], true
				}
			}
		}
		for _, n := range at {
			if n != nil {
				for i := 0; i < min(len(n.data), 512); i += 64 {
					x.warmth ^= n.data[i]
				}
			}
		}
	}
}
