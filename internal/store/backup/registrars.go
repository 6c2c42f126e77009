package backup

import (
	"maps"
	"math"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// registrars follows the pool's contacts from the latest founding or recovery through a log.
type registrars struct {
	chain *trust.Chain
	mu    sync.Mutex
	steps map[uint64]keyring.Step // by index, since a backup that grows reads its last segment again
}

// read takes entries in any order. A recovery replaces the contacts, so changes of earlier contexts do not count.
func (r *registrars) read(first uint64, entries [][]byte) {
	for i, logged := range entries {
		if entry.TypeOf(logged) != entry.TypeChange {
			continue
		}
		change, err := entry.ParseChange(logged)
		if err != nil || !keyring.BearsOn(change.Op) || change.Context != r.chain.Current().Context || !slices.Contains(change.Op.Parties(), entry.Pool) {
			continue
		}
		change, _ = entry.ParseChange(slices.Clone(logged)) // the step outlives the read's buffer
		step := keyring.Step{Index: first + uint64(i), ID: change.ID(), Change: change, Signers: signers.Of(change)}
		r.mu.Lock()
		if r.steps == nil {
			r.steps = map[uint64]keyring.Step{}
		}
		r.steps[step.Index] = step
		r.mu.Unlock()
	}
}

// has reports whether key is a registrar's after all that was read.
func (r *registrars) has(key sig.PublicKey) bool {
	return IsRegistrar(keyring.Before(math.MaxUint64, entry.Pool, r.chain.Effects(), slices.Collect(maps.Values(r.steps))).Holder().Contacts, key)
}

// knows reports whether key is a registrar's, or holds an office that lets it copy a node.
func (r *registrars) knows(key sig.PublicKey) bool { return r.has(key) || isOfficer(r.chain, key) }

// IsRegistrar reports whether key has the transfer role among the pool's contacts.
func IsRegistrar(contacts []state.Contact, key sig.PublicKey) bool {
	return slices.ContainsFunc(contacts, func(c state.Contact) bool { return c.Key == key && c.Roles&entry.RoleTransfer != 0 })
}
