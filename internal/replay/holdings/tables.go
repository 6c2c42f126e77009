package holdings

import (
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay/table"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

const (
	// holderShards is how many ways the holders are split. The pool has a shard besides,
	// which any goroutine may read, since every transfer needs its approval.
	holderShards = 8
	poolShard    = holderShards
	// families is how many ways the holdings are split.
	families = len(number.Families)
)

// Tables hold the holders and holdings in hash maps and B-trees. They have no records.
type Tables struct {
	meta     *rules.Meta
	orders   map[rules.Subject]entry.Stamp
	shards   [holderShards + 1]*holderShard
	holdings [families]*spans.Map[holding]
	handles  handles
	// imported has the holders of the import, and quorum is the pool's transfer threshold.
	// Only a chunk that is applied by one goroutine changes them.
	imported map[entry.HolderID]struct{}
	quorum   int
}

// A holderShard has all of some holders but their holdings.
type holderShard struct {
	holders table.Table[entry.HolderID, holder]
	// contacts are the live ones, which fit in the cache however many are removed.
	contacts table.Table[contactKey, rules.Contact]
	removed  table.Table[contactKey, tombstone]
	marks    map[rules.Mark]struct{}
	enrolled uint32
	// nonEditors is nil until one of the holders demands a second key (keys.go).
	nonEditors map[entry.HolderID]map[sig.PublicKey]entry.Roles
}

type holder struct {
	// signer is the contact that last signed for it, with its roles, or none. That spares most look-ups.
	signer      sig.PublicKey
	signerRoles entry.Roles
	// withdrew says that it has withdrawn some transfer.
	withdrew bool
	// demand is its rules.Holder.Demand, or 0 if that was never more than 1.
	demand uint8
	// number is that by which effects name it, and staff counts its live contacts.
	number, staff uint32
	rules.Holder
}

// A tombstone is as much of a rules.Contact as a removed one has.
type tombstone struct {
	floor entry.Stamp
	last  rules.Write
}

func (t tombstone) contact() rules.Contact { return rules.Contact{Floor: t.floor, Last: t.last} }

type contactKey struct {
	holder entry.HolderID
	key    sig.PublicKey
}

// rolesOf is given the holder's hash.
func (s *holderShard) rolesOf(id *entry.HolderID, hash uint32, key *sig.PublicKey) entry.Roles {
	if c := s.contacts.Find(hashContact(hash, key), &contactKey{*id, *key}); c != nil {
		return c.Value.UnlimitedRoles()
	}
	return 0
}

// contact returns a live one, a tombstone or zero. It is given the holder's hash.
func (s *holderShard) contact(holderHash uint32, k *contactKey) rules.Contact {
	hash := hashContact(holderHash, &k.key)
	if c := s.contacts.Find(hash, k); c != nil {
		return c.Value
	}
	if c := s.removed.Find(hash, k); c != nil {
		return c.Value.contact()
	}
	return rules.Contact{}
}

// NewTables returns the state before the founding.
func NewTables() *Tables {
	t := &Tables{meta: new(rules.Meta), orders: map[rules.Subject]entry.Stamp{}, handles: handles{}, imported: map[entry.HolderID]struct{}{}}
	for i := range t.shards {
		t.shards[i] = &holderShard{marks: map[rules.Mark]struct{}{}}
	}
	for i := range t.holdings {
		t.holdings[i] = new(spans.Map[holding])
	}
	return t
}

// shardOf is the shard of a holder whose hash is given.
func shardOf(id *entry.HolderID, hash uint32) int {
	if isPool(id) {
		return poolShard
	}
	return int(hash >> 16 * holderShards >> 16)
}

func familyOf(f number.Family) int { return slices.Index(number.Families[:], f) }

// handles has the holders of each folded handle.
type handles map[string]map[entry.HolderID]struct{}

// A renaming is a holder's change of handle.
type renaming struct {
	id      entry.HolderID
	was, is string
}

func (h handles) rename(r *renaming) {
	was, is := rules.FoldHandle(r.was), rules.FoldHandle(r.is)
	delete(h[was], r.id)
	if len(h[was]) == 0 {
		delete(h, was)
	}
	if h[is] == nil {
		h[is] = map[entry.HolderID]struct{}{}
	}
	h[is][r.id] = struct{}{}
}

// HoldersByHandle is as in rules.Directory.
func (h handles) HoldersByHandle(handle string) (holders []entry.HolderID) {
	for id := range h[rules.FoldHandle(handle)] {
		holders = append(holders, id)
		if len(holders) == rules.EnoughNamesakes {
			break
		}
	}
	return holders
}

// Put gives a writer all that the tables hold, from many goroutines.
func (t *Tables) Put(to state.UpperWriter) {
	var wait sync.WaitGroup
	defer wait.Wait()
	t.put(to, wait.Go)
}

// CopyUpper is as for a state.
func (t *Tables) CopyUpper(to state.UpperWriter) { t.put(to, func(part func()) { part() }) }

// put has run call each part of the work, and each holder's before any that names it.
func (t *Tables) put(to state.UpperWriter, run func(part func())) {
	to.PutMeta(*t.meta)
	for _, s := range t.shards {
		s.put(to, run)
	}
	for i, family := range number.Families {
		for some := range slices.Chunk(slices.Collect(t.holdings[i].Overlapping(family.All())), 1<<10) {
			run(func() {
				for _, s := range some {
					to.PutHolding(unpack(s))
				}
			})
		}
	}
	for s, stamp := range t.orders {
		to.PutOrdered(s, stamp)
	}
}

func (s *holderShard) put(to state.UpperWriter, run func(part func())) {
	run(func() {
		for _, page := range s.holders.Pages() {
			for i := range page {
				to.PutHolder(page[i].Key, page[i].Value.Holder)
			}
		}
		for m := range s.marks {
			to.PutMark(m)
		}
	})
	putContact := func(k *contactKey, c rules.Contact) {
		if c != (rules.Contact{}) { // or else its cell is vacant
			to.PutContact(k.holder, k.key, c)
		}
	}
	for _, page := range s.contacts.Pages() {
		run(func() {
			for i := range page {
				putContact(&page[i].Key, page[i].Value)
			}
		})
	}
	for _, page := range s.removed.Pages() {
		run(func() {
			for i := range page {
				putContact(&page[i].Key, page[i].Value.contact())
			}
		})
	}
}
