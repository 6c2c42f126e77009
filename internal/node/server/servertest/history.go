package servertest

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
)

// Index returns what a server for r needs in order to answer histories. They lack the hidden entries.
func (r *Registry) Index(hidden ...uint64) *logindex.Index {
	return logindex.New(r.t.TempDir(), indexedLog{r, hidden})
}

// Forge does what only an intruder with the log key can: it logs one copy of a change, and
// seals the state that another leads to. It does nothing if the change is in the log.
func (r *Registry) Forge(applied, logged *entry.Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	id, index := applied.ID(), len(r.entries)
	if _, ok := r.logged[id]; ok {
		return
	}
	rules.Apply(r.txn, rules.NewAct(uint64(index), id, applied, func(int) bool { return true }))
	r.logged[id] = int64(index)
	r.append(logged.Bytes())
	r.seal()
}

type indexedLog struct {
	registry *Registry
	hidden   []uint64
}

func (indexedLog) Holes() merkle.Holes { return nil }

func (l indexedLog) Hash(level int, n uint64) (merkle.Hash, error) {
	found, err := l.registry.ReadHashes([]int64{tlog.StoredHashIndex(level, int64(n))})
	return found[0], err
}

func (l indexedLog) Read(first uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	entries, err := l.registry.Entries(int64(first), count)
	entries = slices.Clone(entries)
	for i := range entries {
		if slices.Contains(l.hidden, first+uint64(i)) {
			entries[i] = entry.Seal(entry.Hash{})
		}
	}
	return entries, err
}

// Pad makes the log longer by n entries that do nothing.
func (r *Registry) Pad(n int) { r.PadWith(n, r.View().Seal) }

// PadWith makes the log longer by n entries: copies of filler, and then a seal.
func (r *Registry) PadWith(n int, filler []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range n - 1 {
		r.append(filler)
	}
	r.seal()
}
