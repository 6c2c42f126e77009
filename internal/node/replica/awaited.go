package replica

// Operators discard other copies once an archive is complete. So it is not, from the start of
// a catch-up until the replica gets there, by that try or in any other way.

type awaited struct {
	size    uint64
	reached func()
}

// hearOfSaved is await for a size that the line may have reached already.
func (a *advancer) hearOfSaved(size uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if size > a.savedSize() {
		a.await(size)
	}
}

// await notes that size is saved. The caller holds a.mu.
func (a *advancer) await(size uint64) {
	if earlier := a.awaited.Load(); earlier != nil && earlier.size >= size {
		return
	}
	next := &awaited{size, a.archive.ExpectEntries()} // for their documents, and any erasures among them
	if earlier := a.awaited.Swap(next); earlier != nil {
		earlier.reached()
	}
}

func (a *advancer) noteReached(size uint64) {
	if goal := a.awaited.Load(); goal != nil && size >= goal.size && a.awaited.CompareAndSwap(goal, nil) {
		goal.reached()
	}
}
