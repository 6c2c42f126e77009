package holdings

import (
	"bytes"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// A contact in any role counts towards a holder's demand, but the records know only of editors. Every shard
// of theirs follows every effect, so they hear of a holder's other contacts only once it has a demand.

// HasRole implements rules.Keyring.
func (v *view) HasRole(id entry.HolderID, key sig.PublicKey, roles entry.Roles) bool {
	if c := v.standIns.of(&id); c != nil { // only its demand is counted, for which any role will do
		return c.contacts>>placeOf(&key, v.standIns.signers)&1 != 0
	}
	return v.rolesOf(&id, &key)&roles != 0
}

// Demand implements rules.Keyring.
func (v *view) Demand(id entry.HolderID) int {
	if c := v.standIns.of(&id); c != nil {
		return max(1, int(c.demand))
	}
	if _, h := v.find(&id); h != nil {
		return max(1, int(h.demand))
	}
	return 1
}

// IsImported lets the rules ask about a holder of another goroutine's shard.
func (v *view) IsImported(id entry.HolderID) bool {
	_, found := v.tables.imported[id]
	return found
}

func (v *view) noteDemand(id *entry.HolderID, h *holder, demand int) {
	if demand == max(1, int(h.demand)) {
		return
	}
	if h.demand == 0 {
		s, _ := v.find(id)
		others := s.nonEditorsOf(id)
		for _, key := range slices.SortedFunc(maps.Keys(others), func(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
			v.noteServes(h, key, others[key])
		}
	}
	h.demand = uint8(demand)
	v.note(stage.Effect{Kind: stage.Demands, Holder: h.number, Bytes: []byte{h.demand}})
}

func (v *view) noteRoles(s *holderShard, h *holder, k *contactKey, was, is entry.Roles) {
	if isPool(&k.holder) {
		v.noteServes(h, k.key, is)
		return
	}
	if is = unlessEditor(is); s.nonEditors == nil || is == unlessEditor(was) {
		return
	}
	if s.putNonEditor(k, is); h.demand > 0 {
		v.noteServes(h, k.key, is)
	}
}

func (v *view) noteServes(h *holder, key sig.PublicKey, roles entry.Roles) {
	v.note(stage.Effect{Kind: stage.Serves, Holder: h.number, Bytes: append(key[:], byte(roles))})
}

func (v *view) noteLimit(h *holder, key sig.PublicKey, limit number.Range) {
	b := key[:]
	if !limit.IsZero() {
		b = limit.Append(b)
	}
	v.note(stage.Effect{Kind: stage.Limits, Holder: h.number, Bytes: b})
}

func unlessEditor(roles entry.Roles) entry.Roles {
	if roles&entry.RoleEdit != 0 {
		return 0
	}
	return roles
}

// nonEditorsOf scans the shard only the first time.
func (s *holderShard) nonEditorsOf(id *entry.HolderID) map[sig.PublicKey]entry.Roles {
	if s.nonEditors == nil {
		s.nonEditors = map[entry.HolderID]map[sig.PublicKey]entry.Roles{}
		for _, page := range s.contacts.Pages() {
			for i := range page {
				if c := &page[i]; c.Value.Live {
					s.putNonEditor(&c.Key, unlessEditor(c.Value.UnlimitedRoles()))
				}
			}
		}
	}
	return s.nonEditors[*id]
}

func (s *holderShard) putNonEditor(k *contactKey, roles entry.Roles) {
	switch keys := s.nonEditors[k.holder]; {
	case roles == 0:
		delete(keys, k.key)
	case keys == nil:
		s.nonEditors[k.holder] = map[sig.PublicKey]entry.Roles{k.key: roles}
	default:
		keys[k.key] = roles
	}
}
