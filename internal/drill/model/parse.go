package model

import (
	"crypto/sha256"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
)

const MaxEntry = 65535

// The opcodes.
const (
	Enrol         = 1
	SetFields     = 2
	SetThreshold  = 3
	AddContact    = 4
	RemoveContact = 5
	SetRole       = 6
	SetDetails    = 7
	BindKeys      = 8
	Erase         = 9
	PutContact    = 10
	AddNumbers    = 16
	Move          = 17
	AddEvidence   = 18
	Withdraw      = 19
	CreateRecord  = 32
	EditRecord    = 33
	DeleteRecord  = 34
)

// A Member is a contact as a change or an epoch names it.
type Member struct {
	Key     Key
	Roles   byte
	Details Hash
}

// detailsAt returns the contact's details, if any, as the entry at index brings them.
func (m Member) detailsAt(index uint64) Document {
	if m.Details == (Hash{}) {
		return Document{}
	}
	return Document{index, m.Details}
}

// A Setup is a holder's first contacts and thresholds.
type Setup struct {
	Members          []Member
	Transfer, Manage int
}

// A Change has room for every operation's arguments.
type Change struct {
	ID, context Hash
	body        []byte
	Op          byte
	Stamp       Stamp

	Holder, Buyer Hash
	Member        Member
	Limit         Range // of a put-contact, or zero
	Setup         Setup
	Seats         []Seat
	Fields        map[string]string
	Role          byte
	Need          int
	Flag          bool // last resort, grant, or keep assignments
	index         uint64
	Hash          Hash
	evidence      []Hash
	Name          Name
	Numbers       Range

	Signatures []signature
}

type signature struct {
	Key   Key
	value []byte
}

func (c *Change) Seat() Seat { return Seat{c.Holder, c.Member.Key} }

// ParseChange returns nil unless b is a well-formed change in some version of the rules.
func ParseChange(b []byte) *Change {
	r, c := &reader{b: b, bad: len(b) > MaxEntry}, &Change{}
	r.oneOf(1)
	c.Op, c.context, c.Stamp = r.take(1)[0], r.hash(), Stamp{r.uint(), r.uint()}
	c.readOperation(r)
	c.body = b[:len(b)-len(r.b)]
	c.ID = Digest("cadastre/change/v1", c.body)
	for range r.count(0, 64) {
		c.Signatures = append(c.Signatures, signature{r.key(), r.take(64)})
	}
	if !r.done() {
		return nil
	}
	return c
}

func (c *Change) readOperation(r *reader) {
	if c.Op != Enrol && c.Op != BindKeys && c.Op != AddNumbers {
		c.Holder = r.hash()
	}
	switch c.Op {
	case Enrol:
		c.Fields, c.Setup.Transfer, c.Setup.Manage = r.fields(), r.threshold(), r.threshold()
		for range r.count(0, MaxEntry) {
			m := r.contact()
			r.require(!slices.ContainsFunc(c.Setup.Members, func(o Member) bool { return o.Key == m.Key }))
			c.Setup.Members = append(c.Setup.Members, m)
		}
		c.Flag = r.flag()
	case SetFields:
		c.Fields = r.fields()
		r.require(len(c.Fields) > 0)
	case SetThreshold:
		c.Role, c.Need = r.oneOf(RoleTransfer, RoleManage), r.threshold()
	case AddContact:
		c.Member = r.contact()
	case PutContact:
		if c.Member = r.contact(); r.flag() {
			c.Limit = r.numbers()
			r.require(c.Member.Roles == RoleEdit)
		}
		r.require(c.Member.Roles != 0)
	case RemoveContact:
		c.Member.Key = r.key()
	case SetRole:
		c.Member.Key, c.Role, c.Flag = r.key(), r.oneOf(Roles...), r.flag()
	case SetDetails:
		c.Member.Key, c.Member.Details = r.key(), r.optional()
	case BindKeys:
		for range r.count(1, MaxEntry) {
			c.Seats = append(c.Seats, Seat{r.hash(), r.key()})
		}
	case Erase:
		c.index, c.Hash = r.uint(), r.hash()
	case AddNumbers:
		c.Numbers = r.numbers()
	case Move:
		c.Buyer, c.Numbers, c.Flag = r.hash(), r.numbers(), r.flag()
		r.require(c.Buyer != c.Holder)
		r.uint() // only admission reads the expiry
		for range r.count(0, 16) {
			c.evidence = append(c.evidence, r.hash())
		}
	case AddEvidence:
		c.Numbers, c.Hash = r.numbers(), r.hash()
	case Withdraw:
		c.Hash = r.hash()
	case CreateRecord, EditRecord, DeleteRecord:
		c.Name = r.name()
		if c.Numbers = c.Name.Range; r.flag() {
			c.Numbers = r.numbers()
			r.require(c.Name.Range.Contains(c.Numbers) && c.Numbers != c.Name.Range)
		}
		c.Fields = r.fields()
		r.require(c.Op == CreateRecord || (c.Op == EditRecord) == (len(c.Fields) > 0))
	default:
		r.require(false)
	}
}

// Signers are the distinct keys whose signatures hold.
func (c *Change) Signers() (keys []Key) {
	for _, s := range c.Signatures {
		if !slices.Contains(keys, s.Key) && s.holds(c.ID) {
			keys = append(keys, s.Key)
		}
	}
	return keys
}

// verified has the digests of the signatures that held, since tests read the same entries many times.
// It is no sync.Map, whose pointers would cost the collector more than this saves.
var verified = struct {
	sync.Mutex
	held map[Hash]bool
}{held: map[Hash]bool{}}

func (s signature) holds(id Hash) bool {
	digest := sha256.Sum256(slices.Concat(s.Key[:], id[:], s.value))
	verified.Lock()
	held := verified.held[digest]
	verified.Unlock()
	if held {
		return true
	}
	p, err := new(edwards25519.Point).SetBytes(s.Key[:])
	if err != nil || p.MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1 || !ed25519consensus.Verify(s.Key[:], id[:], s.value) {
		return false
	}
	verified.Lock()
	defer verified.Unlock()
	verified.held[digest] = true
	return true
}

// Inert reports whether b is a well-formed seal or epoch part.
func Inert(b []byte) bool {
	return len(b) == 33 && b[0] == 2 || len(b) >= 3 && len(b) <= MaxEntry && b[0] == 3 && b[1] <= 1
}

type chunk struct {
	hash, next Hash
	items      []item
}

type item struct {
	what   byte
	holder Hash
	name   Name
	fields map[string]string

	// Only a list has these.
	set, text string
	position  uint32
}

const (
	importHolder = iota + 1
	importHolding
	importRecord
	importList
)

// ParseChunk returns nil unless b is a well-formed import chunk.
func ParseChunk(b []byte) *chunk {
	r := &reader{b: b, bad: len(b) > MaxEntry}
	r.oneOf(4)
	c := &chunk{hash: Digest("cadastre/import/v1", b), next: r.hash()}
	for r.more() {
		it := item{what: r.byteIn(importHolder, importList)}
		switch it.what {
		case importHolder:
			it.holder, it.fields = r.hash(), r.fields()
		case importHolding:
			it.holder, it.name.Range = r.hash(), r.numbers()
		case importRecord:
			it.name, it.fields = r.name(), r.fields()
		case importList:
			it.name.Range, it.set = r.numbers(), r.text()
			position := r.uint()
			r.require(position < 1<<32)
			it.position, it.text = uint32(position), r.text()
		}
		c.items = append(c.items, it)
	}
	if !r.done() {
		return nil
	}
	return c
}
