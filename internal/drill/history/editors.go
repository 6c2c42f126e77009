package history

import (
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// An Editable is an everyday assignment at the end of a history. No plot touches it, so it is the same in the true state and the forged one.
type Editable struct {
	Holder entry.HolderID
	Name   entry.Name
	// Sign adds the signature of a contact who may edit it. It is safe for concurrent use.
	Sign func(*entry.Change)
}

// Editables returns at most so many, in a random order, and only a few of each holding.
func (d Dir) Editables(e *Expected, most int) ([]Editable, error) {
	truth, err := d.TrueState()
	if err != nil {
		return nil, err
	}
	const ofEachHolding = 4
	signers := e.editors(truth)
	var all []Editable
	for holding := range truth.AllHoldings() {
		sign, full := signers[holding.Holder], len(all)+ofEachHolding
		if sign == nil {
			continue
		}
		for name, record := range truth.Records(holding.Range) {
			if pieces := state.ShowRecord(name, record); name.Kind == entry.KindAssignment && len(pieces) == 1 && pieces[0].Range == name.Range {
				all = append(all, Editable{holding.Holder, name, sign})
			}
			if len(all) == full {
				break
			}
		}
	}
	dice := newRandom(e.Seed, streamLayout, 1)
	dice.shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(len(all), most)], nil
}

// editors returns a way to sign edits for each everyday holder.
func (e *Expected) editors(truth *state.State) map[entry.HolderID]func(*entry.Change) {
	ring, keys := newKeyring(e.Seed, uint64(e.Census.Keys)), map[sig.PublicKey]*fastsign.Key{}
	for n := range e.Census.Keys {
		keys[ring.key(n+1).Public] = ring.key(n + 1)
	}
	var mu sync.Mutex
	signer := fastsign.New(secret(e.Seed, "later edits", 0))
	editors := map[entry.HolderID]func(*entry.Change){}
	for holder := range truth.Holders() {
		for public, contact := range truth.Contacts(holder) {
			if key := keys[public]; key != nil && contact.Live && contact.Roles&entry.RoleEdit != 0 {
				editors[holder] = func(c *entry.Change) {
					mu.Lock()
					defer mu.Unlock()
					c.Signatures = append(c.Signatures, entry.Signature{Key: public, Value: signer.Sign(key, c.ID())})
				}
			}
		}
	}
	return editors
}
