package replica

// Operators discard other copies once an archive is complete. So it is not, from the start of
// a catch-up until the replica gets there, by that try or in any other way.

type awaited struct {
	size    uint64
	reached func()
}

// await notes that size is saved. The caller holds r.advancing.
func (r *Replica) await(size uint64) {
	if earlier := r.awaited.Load(); earlier != nil && earlier.size >= size {
		return
	}
	next := &awaited{size, r.archive.ExpectEntries()} // for their documents, and any erasures among them
	if earlier := r.awaited.Swap(next); earlier != nil {
		earlier.reached()
	}
}

func (r *Replica) noteReached(size uint64) {
	if a := r.awaited.Load(); a != nil && size >= a.size && r.awaited.CompareAndSwap(a, nil) {
		a.reached()
	}
}
