package trust

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"meridian.example/cadastre/rules"
)

// Newest is the fact that an epoch is the registry's newest. The zero value shows nothing.
//
// A vouch has no date, and a chain may be stale or cut short. Without this fact, the keys
// of trustees who left office long ago could vouch for a base that was made today.
type Newest struct{ origin string }

// NewestFor is how long a fully cosigned checkpoint shows its epoch to be the newest.
const NewestFor = time.Hour

// NewestByCheckpoint shows v's epoch to be the newest, if v is fresh at now.
func NewestByCheckpoint(v *Verified, now time.Time) Newest {
	if v.Age(now) > NewestFor {
		return Newest{}
	}
	return Newest{v.Signed.Origin}
}

// NewestToSigners is for a caller whose only result is a signature that counts with e's trustees:
// on a vouch in e, or on a draft of the record that closes e. A quorum of e's keys that misled it
// could sign those themselves. It is not for checking a record that has opened, or for a reader.
func NewestToSigners(e *Epoch) Newest { return Newest{e.Origin} }

// A SignedBase is a base, with the trustees of one epoch who signed a vouch for it.
type SignedBase struct {
	BaseID
	Epoch   uint64   `json:"epoch"`
	Signers []string `json:"signers"` // by name, in the order of that epoch's record
}

// A KnownBase is a base that some trustee's word stands behind.
type KnownBase struct {
	SignedBase      // without the signers whose keys are ruled stolen
	Vouched    bool `json:"vouched"` // they are a quorum, so a check may start here
}

// Bases says which bases are vouched and by whom, smallest first. It also lists those that
// still lack a quorum. Only two things count:
//
//   - the list in the chain's newest record, so that a record can drop a base;
//   - vouches that the trustees of the newest epoch signed in that epoch, if it is shown to be the newest.
//
// No key counts that draft, or any ruling in the chain, names as stolen. That holds from whatever
// entry it is ruled stolen, since a vouch has no place in the log.
//
// A vouched base is true to the records that it took in. The caller must still see that
// it lies within its head, and that no later record reaches it: see [Chain.Reach].
func (c *Chain) Bases(vouches []*Vouch, newest Newest, draft rules.Ruling) []KnownBase {
	e, stolen := c.Current(), c.stolenSecrets(draft)
	known := map[BaseID]KnownBase{}
	count := func(b BaseID, in *Epoch, signed func(Trustee) bool) {
		k := KnownBase{SignedBase: SignedBase{BaseID: b, Epoch: in.Number}}
		for _, t := range in.Config.Trustees {
			if signed(t) && (len(stolen) == 0 || !stolen[secretOf(t.Key)]) {
				k.Signers = append(k.Signers, t.Name)
			}
		}
		k.Vouched = len(k.Signers) >= in.Config.TrusteeQuorum
		if len(k.Signers) > 0 && (k.Vouched || !known[b].Vouched) {
			known[b] = k
		}
	}
	for _, listed := range e.Record.Bases {
		count(listed.BaseID, c.Epoch(listed.Epoch), func(t Trustee) bool { return slices.Contains(listed.Signers, t.Name) })
	}
	if newest.origin == e.Origin {
		for _, v := range c.GoodVouches(vouches) {
			count(v.Base, e, func(t Trustee) bool { return v.Signatures.has(t.Key) })
		}
	}
	return slices.SortedFunc(maps.Values(known), func(a, b KnownBase) int { return a.Compare(b.BaseID) })
}

// Reach returns the first entry whose effect a record can change: by its ruling, by a hole that no
// record before it has, or by adopting verdicts. A base of a greater size that did not take the
// record in is of no use after it. The record is one of the chain's, or a draft of the next.
func (c *Chain) Reach(r *Record) uint64 {
	if r.Adopted != (Hash{}) {
		return 0
	}
	reach := r.Ruling.Reach()
	for _, hole := range r.Lost {
		covers := func(h Hole) bool { return h.First <= hole.First && hole.End <= h.End }
		givenUp := func(e *Epoch) bool { return e.Number < r.Epoch && slices.ContainsFunc(e.Record.Lost, covers) }
		if !slices.ContainsFunc(c.epochs, givenUp) {
			reach = min(reach, hole.First)
		}
	}
	return reach
}

// WorthKeeping thins out the sizes of vouched bases, so that their number grows only with the
// logarithm of the log's length. A base that lies d entries before the newest is in an aligned cell of
// a power of two entries, between d/8 and d/4, and only the first size in its cell is kept.
// So a check replays at most about a third more than if all were kept.
//
// The sizes are given in order. The result says whether each is kept.
func WorthKeeping(sizes []uint64) []bool {
	const cellsPerDoubling = 4
	kept := make([]bool, len(sizes))
	for i, size := range sizes {
		level := max(bits.Len64((sizes[len(sizes)-1]-size)/cellsPerDoubling)-1, 0)
		first, _ := slices.BinarySearch(sizes, size>>level<<level)
		kept[i] = sizes[first] == size
	}
	return kept
}
