package model

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// A registry is a live registry of 32 addresses and as many AS numbers, with its log. Its changes have signers and no bytes.
type registry struct {
	t      *testing.T
	log    Log
	epochs []Epoch
	live   *State
}

var trustee, registrar, manager, thief, customer, colleague, purchaser = Key{1}, Key{2}, Key{3}, Key{4}, Key{5}, Key{6}, Key{7}

const (
	addresses = 32
	allRoles  = RoleEdit | RoleTransfer | RoleManage
)

func span(first, last int) Range { return Range{4, Number{15: byte(first)}, Number{15: byte(last)}} }

func asSpan(first, last int) Range {
	r := span(first, last)
	r.Family = 1
	return r
}

func randomSpan(r *rand.Rand) Range {
	a, b := r.IntN(addresses), r.IntN(addresses)
	return span(min(a, b), max(a, b))
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func found(t *testing.T, version int) *registry {
	var each []Range
	for i := range addresses {
		each = append(each, span(i, i), asSpan(i, i))
	}
	g := &registry{t: t, log: Log{Newest: version, atoms: Cut(each)}}
	pool := Setup{Members: []Member{{Key: registrar, Roles: allRoles}}, Transfer: 1, Manage: 1}
	g.epochs = []Epoch{{Meta: Meta{Version: version, Trustees: []Key{trustee}, Threshold: 1}, Pool: &pool}}
	g.live = NewState(g.log.atoms)
	g.live.Open(g.epochs[0])
	g.must(Change{Op: AddNumbers, Numbers: span(0, addresses-1)}, registrar)
	g.must(Change{Op: AddNumbers, Numbers: asSpan(0, addresses-1)}, registrar)
	return g
}

func (g *registry) next() uint64 { return uint64(len(g.log.Entries)) + 1 }

// draft gives c an ID, and a stamp that has seen the whole log, unless it has them.
func (g *registry) draft(c Change, keys ...Key) Act {
	if c.Stamp == (Stamp{}) {
		c.Stamp = Stamp{Seen: g.next()}
	}
	c.ID = sum(encode(c.Op, c.Stamp))
	return Act{Change: &c, At: g.next(), Keys: keys}
}

// force logs c whether or not it is valid, as the log key can, and returns its index.
func (g *registry) force(c Change, keys ...Key) uint64 {
	a := g.draft(c, keys...)
	g.live.Apply(a)
	g.log.Entries = append(g.log.Entries, Parsed{Index: a.At, bytes: []byte{1}, Change: a.Change, signers: keys})
	return a.At
}

// try logs c if it is valid at every number, and otherwise returns the index 0.
func (g *registry) try(c Change, keys ...Key) uint64 {
	if _, o := g.live.Trial(g.draft(c, keys...)); o.Fault != none || len(o.Misses) > 0 {
		return 0
	}
	return g.force(c, keys...)
}

func (g *registry) must(c Change, keys ...Key) uint64 {
	g.t.Helper()
	index := g.try(c, keys...)
	if index == 0 {
		g.t.Fatalf("entry %d, with opcode %d, is not valid in the live registry", g.next(), c.Op)
	}
	return index
}

// enrol makes a holder of these numbers. Each key has every role.
func (g *registry) enrol(numbers Range, keys ...Key) Hash {
	c := Change{Op: Enrol, Flag: true, Setup: Setup{Transfer: 1, Manage: 1}, Fields: map[string]string{"handle": fmt.Sprint("HOLDER-", g.next())}}
	for _, k := range keys {
		c.Setup.Members = append(c.Setup.Members, Member{Key: k, Roles: allRoles})
	}
	holder := g.log.Entries[g.must(c, keys[0], registrar)-1].Change.ID
	g.must(Change{Op: Move, Holder: Pool, Buyer: holder, Numbers: numbers}, registrar, keys[0])
	return holder
}

// snapshot copies the live state, by trying a change that nobody signed.
func (g *registry) snapshot() *State {
	s, _ := g.live.Trial(Act{Change: &Change{}})
	return s
}

// recovered replays the log with the thief's key ruled stolen.
func (g *registry) recovered() (*State, Quarantine) {
	return g.log.Replay(g.next(), slices.Clone(g.epochs), Ruling{Thefts: []Theft{{Key: thief}}}, nil)
}

func put(holder Hash, roles byte, limit Range) Change {
	return Change{Op: PutContact, Holder: holder, Member: Member{Key: customer, Roles: roles}, Limit: limit}
}

func setRole(holder Hash, role byte, grant bool) Change {
	return Change{Op: SetRole, Holder: holder, Member: Member{Key: customer}, Role: role, Flag: grant}
}

func remove(holder Hash) Change {
	return Change{Op: RemoveContact, Holder: holder, Member: Member{Key: customer}}
}

func edit(holder Hash, name Range, field, value string) Change {
	return Change{Op: EditRecord, Holder: holder, Name: Name{Range: name}, Numbers: name, Fields: map[string]string{field: value}}
}

func route(holder Hash, name Range) Change { return edit(holder, name, "route-as1", "max-length 32") }

func customersOf(as int) Set { return SetOf(asSpan(as, as), "AS-CUSTOMERS") }

// changeSet returns a set change with this action, which has one member unless it is an end.
func changeSet(holder Hash, set Set, action string) Change {
	c := edit(holder, set.AS, "-set", action)
	c.Fields["-set-name"], c.Fields[FieldFor(set.Name)] = set.Name, ""
	if action != "end" {
		c.Fields["members-0"] = "AS64496"
	}
	if action == "page" {
		c.Fields["for"] = Hash{1}.String()
	}
	return c
}

func demandKeys(holder Hash, keys string) Change {
	return Change{Op: SetFields, Holder: holder, Fields: map[string]string{"routing-threshold": keys}}
}
