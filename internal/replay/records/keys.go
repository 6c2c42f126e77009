package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// keyring is what a shard needs, besides the editors, to count the keys on a change. Both maps are nearly empty.
type keyring struct {
	// demands has those of more than one key, by the holder's number.
	demands map[uint32]uint8
	// roles has what stage.Serves gave.
	roles map[word]entry.Roles
}

func (u *upper) followKeys(e *stage.Effect) {
	k := &u.keyring
	if k.roles == nil {
		*k = keyring{map[uint32]uint8{}, map[word]entry.Roles{}}
	}
	value := e.Bytes[len(e.Bytes)-1]
	if e.Kind == stage.Demands {
		if k.demands[e.Holder] = value; value <= 1 {
			delete(k.demands, e.Holder)
		}
		return
	}
	var w word
	w.set(&u.holders[e.Holder].id, e.Bytes)
	if k.roles[w] = entry.Roles(value); value == 0 {
		delete(k.roles, w)
	}
}

func (u *upper) followLimit(e *stage.Effect) {
	var w word
	w.set(&u.holders[e.Holder].id, e.Bytes)
	encoded := e.Bytes[len(sig.PublicKey{}):]
	if len(encoded) == 0 {
		delete(u.limits, w)
		return
	}
	var limit number.Range
	number.DecodeInto(&limit, encoded)
	u.limits[w] = limit
}

// EditRange implements rules.Ranges.
func (u *upper) EditRange(id entry.HolderID, key sig.PublicKey) number.Range {
	var w word
	w.set(&id, key[:])
	return u.limits[w]
}

// HasRole implements rules.Keyring: for the pool, and for all roles together of a holder with a demand.
func (u *upper) HasRole(id entry.HolderID, key sig.PublicKey, roles entry.Roles) bool {
	var w word
	w.set(&id, key[:])
	return u.keyring.roles[w]&roles != 0 || roles&entry.RoleEdit != 0 && u.editors.find(&w) != nil
}

// Demand implements rules.Keyring for a holder that exists.
func (u *upper) Demand(id entry.HolderID) int { return max(1, int(u.keyring.demands[u.numbers[id]])) }

// mayNeedMoreKeys is false only if one editor's signature is enough for a tuple's change to the record was, and it needs no note.
func (u *upper) mayNeedMoreKeys(t *stage.Tuple, e *editor, fields entry.Fields, was rules.Record) bool {
	if t.Kind != entry.KindHolding && !u.meta.CountsKeys() {
		return false
	}
	return t.Kind == entry.KindHolding && u.keyring.demands[e.holder] > 1 || rules.MayStateFacts(t.Kind, t.Shape.Family(), t.Action, fields, was)
}
