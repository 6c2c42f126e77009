package mirror

import "meridian.example/cadastre/internal/archive/erasure"

// savedLog tells the archive which entries decide erasures. It names no state, so only
// orders count: a holder's key may be the one that was stolen, and the leader the thief.
func (m *Mirror) savedLog() erasure.Saved {
	m.mu.Lock()
	defer m.mu.Unlock()
	// The store may have learned of a recovery that m.saved does not yet allow for.
	return erasure.Saved{Size: m.saved.Load(), Chain: m.store.Chain().UpTo(m.epoch.Number)}
}
