package stage

import "sync/atomic"

// A SealLimit is where the stages of a plan that checks seals stop giving their writes. They then go on as in any replay.
// It starts past every index. Any number of goroutines may use it.
type SealLimit struct {
	// A stage lowers it if, for one chunk, a shard reads more than Work bytes of records, or
	// a goroutine of the holdings makes more than EffectBytes of effects.
	Work        int64
	EffectBytes int

	inverted atomic.Uint64
}

// Lower says that writes are missing from the entry at index on, or from an epoch that begins there.
func (l *SealLimit) Lower(index uint64) {
	for was := l.inverted.Load(); was < ^index && !l.inverted.CompareAndSwap(was, ^index); {
		was = l.inverted.Load()
	}
}

// PassedBy reports whether any write is missing up to and including index.
func (l *SealLimit) PassedBy(index uint64) bool { return ^l.inverted.Load() <= index }
