package modeltest

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/sig"
)

// TangledWithRanges returns a history with many put-contacts, and with changes by the keys that those limit.
// If the seed is odd it is founded under version 7, where they are malformed, and then mostly adopts 8.
func TangledWithRanges(seed uint64) *History {
	g := newTangle(seed)
	if seed%8 >= 6 {
		g = newSetTangle(seed, 8-seed%2)
	}
	g.rangesFoundedIn = 8 - seed%2
	return g.history(false)
}

// rangeOp returns a put-contact, or a change that makes the holder's keys count towards a demand.
func (g *tangle) rangeOp(holder entry.Hash, key sig.PublicKey) entry.Op {
	put := &entry.AddContact{Holder: holder, Contact: g.contact(model.Key(key)), Put: true}
	switch roll := g.IntN(100); {
	case roll < 10:
		return &entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("routing-threshold", oneOf(g.dice, "2", "2", ""))}
	case roll < 25 && len(g.names) > 0:
		name := theirName(model.Name{Range: pick(g.dice, g.names).Range})
		return &entry.RecordOp{
			Action: entry.CodeEditRecord, Holder: g.owner(rangeOf(name.Range)), Name: name, Addresses: name.Range,
			Fields: entry.Fields{}.With("route-as1", oneOf(g.dice, "x", "")),
		}
	case roll < 70:
		limit := g.span()
		if len(g.names) > 0 && g.percent(60) {
			limit = pick(g.dice, g.names).Range
		}
		put.Holder = oneOf(g.dice, holder, g.owner(limit))
		put.Contact.Roles, put.Range = rarely(g.dice, entry.RoleEdit, entry.AllRoles), theirRange(limit)
	default:
		put.Contact.Roles = entry.Roles(g.IntN(8))
	}
	return put
}

// withRangedKey often adds a key that the holder has limited, inside its range or not, or lets that key sign alone.
func (g *tangle) withRangedKey(holder model.Hash, keys []model.Key) []model.Key {
	for _, i := range g.Perm(len(memberKeys)) {
		k := memberKeys[i]
		if g.believed.Contacts[model.Seat{Holder: holder, Key: k}].Limit != (model.Range{}) && g.percent(40) {
			return oneOf(g.dice, []model.Key{k}, append(keys, k))
		}
	}
	return keys
}
