// Package model is a second implementation of docs/spec/entries.md, docs/spec/rules.md, docs/spec/bases.md
// and the root in docs/spec/state.md, written to be checked by eye against those pages. It is slow,
// keeps everything in plain maps, and imports nothing from the product. Package
// modeltest compares the two on random histories.
//
// When they differ, the documents decide which is wrong. Never change the model
// only to make it agree.
package model

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
)

type (
	// Hash is a digest, a change's ID or a holder.
	Hash [32]byte
	// Key is an Ed25519 public key.
	Key [32]byte
)

func (h Hash) String() string { return hex.EncodeToString(h[:]) }
func (k Key) String() string  { return Hash(k).String() }

// Pool is the free pool's id.
var Pool Hash

func Digest(domain string, b []byte) Hash {
	return sha256.Sum256(append([]byte(domain+"\n"), b...))
}

// The roles.
const (
	RoleEdit     byte = 1
	RoleTransfer byte = 2
	RoleManage   byte = 4
)

var Roles = []byte{RoleEdit, RoleTransfer, RoleManage}

// A Stamp orders writes.
type Stamp struct{ Seen, Seq uint64 }

func (s Stamp) exceeds(others ...Stamp) bool {
	for _, t := range others {
		if s.Seen < t.Seen || s.Seen == t.Seen && s.Seq <= t.Seq {
			return false
		}
	}
	return true
}

// A Field has the zero Stamp until it is edited.
type Field struct {
	Value string
	Stamp Stamp
}

// An Object is a floor and the fields above it.
type Object struct {
	Floor  Stamp
	Fields map[string]Field
}

func newObject(floor Stamp, values map[string]string) Object {
	return Object{Floor: floor}.with(Stamp{}, values)
}

func (o Object) with(s Stamp, values map[string]string) Object {
	fields := map[string]Field{}
	maps.Copy(fields, o.Fields)
	for name, value := range values {
		if f := (Field{value, s}); f != (Field{}) {
			fields[name] = f
		}
	}
	return Object{o.Floor, fields}
}

func (o Object) freshFor(s Stamp, values map[string]string) bool {
	for name := range values {
		if !s.exceeds(o.Floor, o.Fields[name].Stamp) {
			return false
		}
	}
	return true
}

func (o Object) highest() Stamp {
	top := o.Floor
	for _, f := range o.Fields {
		if f.Stamp.exceeds(top) {
			top = f.Stamp
		}
	}
	return top
}

// A Threshold is how many contacts must sign for a role.
type Threshold struct {
	Need  int
	Stamp Stamp
}

// A Holder has a threshold for each role. That for editing is always 1.
type Holder struct {
	Object
	Thresholds [RoleManage + 1]Threshold
	LastResort bool
	Imported   bool
	Write      Write
}

func (h *Holder) setThresholds(s Setup, stamp Stamp) {
	h.Thresholds[RoleEdit] = Threshold{Need: 1}
	h.Thresholds[RoleTransfer] = Threshold{s.Transfer, stamp}
	h.Thresholds[RoleManage] = Threshold{s.Manage, stamp}
}

// A Seat is one key's place at one holder.
type Seat struct {
	Holder Hash
	Key    Key
}

// A Document is a hash, and the index of the entry that brought it.
type Document struct {
	Index uint64
	Hash  Hash
}

// A Contact that is not Live is a tombstone.
type Contact struct {
	Live         bool
	Floor        Stamp
	Roles        byte
	RoleStamps   [RoleManage + 1]Stamp
	Details      Document
	DetailsStamp Stamp
	Limit        Range // zero unless it is a key with a range
	Write        Write
}

func (c Contact) fresh(s Stamp, version int) bool {
	return s.exceeds(c.Floor) && s.exceeds(c.RoleStamps[:]...) && (version >= Ranked || s.exceeds(c.DetailsStamp))
}

// A Holding is what is known of one atom. Neighbours with the same Piece are one holding.
type Holding struct {
	Holder   Hash
	Stamp    Stamp
	Evidence []Document
	Piece    int
	Imported bool
	Write    Write
}

// A Name names a record.
type Name struct {
	Assignment bool
	Range      Range
}

// A Place is one atom of one record.
type Place struct {
	Name Name
	Atom Range
}

// A Cell that is not Live is a tombstone.
type Cell struct {
	Object
	Live     bool
	Imported bool
	Write    Write
}

// A Write names the entry that last wrote a value. It is zero for a tombstone that names none.
type Write struct {
	Index  uint64
	Signer uint32
	Order  bool
}

// A Mark is a fact that holds for ever. Its kinds are those of docs/spec/state.md.
type Mark struct {
	Kind   byte
	Holder Hash
	Hash   Hash
	Index  uint64
}

const (
	markWithdrawn = iota + 1
	markErased
	markErasedByOrder
	markStolen
	markWithdrawnByContact
)

// Meta is what the state holds of the registry itself.
type Meta struct {
	Version    int
	Context    Hash
	Trustees   []Key
	Threshold  int
	NextImport Hash
}

// A Case is something rare that happened, to an order with this opcode unless that is 0.
type Case struct {
	Op   byte
	What string
}

// State is the whole registry.
type State struct {
	Meta
	Atoms    Atoms
	Holders  map[Hash]Holder
	Contacts map[Seat]Contact
	Marks    map[Mark]bool
	Subjects map[Hash]Stamp // of the latest order on each
	Holdings map[Range]Holding
	Cells    map[Place]Cell
	Heads    map[Set]Head
	Lists    map[ListRow]List
	Pages    map[PageRow]string // the texts that wait

	// Irregular has the kind of each irregular change since the latest recovery. It is no part of the registry.
	Irregular map[uint64]string
	// LateOrders has the index of each late order, from the start of the log. It is no part of the registry either.
	LateOrders   []uint64
	recordOrders []Act

	pieces int
	// Expired counts the tombstones that were left out.
	Expired int
	// Met counts rare cases by name, so that a test can tell what it covered.
	Met map[Case]int
}

func NewState(atoms Atoms) *State {
	return &State{
		Atoms: atoms, Holders: map[Hash]Holder{}, Contacts: map[Seat]Contact{}, Subjects: map[Hash]Stamp{},
		Marks: map[Mark]bool{}, Holdings: map[Range]Holding{}, Cells: map[Place]Cell{},
		Heads: map[Set]Head{}, Lists: map[ListRow]List{}, Pages: map[PageRow]string{},
		Irregular: map[uint64]string{}, Met: map[Case]int{},
	}
}

// count notes those of the cases that were met.
func (s *State) count(cases map[string]bool) {
	for what, met := range cases {
		if met {
			s.Met[Case{What: what}]++
		}
	}
}

func (s *State) stolen(k Key) bool { return s.Marks[Mark{Kind: markStolen, Hash: Hash(k)}] }
