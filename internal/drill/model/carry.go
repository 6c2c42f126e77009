package model

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// This is "The carry" in docs/spec/bases.md.

// The flags of a remark.
const (
	falseClaim byte = 1 << iota
	endsUnseenList
	choseCountry
	recordOrder
	stolenSigner
)

var kindNumbers = map[string]byte{
	"bad-handle": 1, "taken-handle": 2, "unapproved": 3, "too-many-contacts": 4, "too-much-evidence": 5, "part-of-name": 6, "crowded": 7, "too-large": 8,
	"too-many-parts": 10, "breaks-custody": 12, "unapproved-fact": 13, "too-few-keys": 14, "breaks-policy": 15, "takes-custody": 20,
}

// A sighting is what the state just before a change says of it. All of it counts only if the change takes effect.
type sighting struct {
	Act
	kind, besides string
	rival         Hash
	flags         byte
	toReview      bool
	// showsCountry is for a transfer that makes false claims of the buyer's recent choices of a country.
	showsCountry bool
}

func (s *State) sight(a Act) sighting {
	order := len(a.Keys) > 0 && s.write(a).Order
	x := sighting{
		Act: a, kind: s.Irregular[a.At],
		toReview:     !order && (a.Op == Enrol || a.firstParty() == Pool && a.Op < CreateRecord),
		showsCountry: a.Op == Move && !order && s.Holders[a.Buyer].Fields["country"].Value != "" && !s.hasReceived(a.Buyer),
	}
	switch {
	case x.kind == "part-of-name":
		x.besides = s.firstKind(a, false)
	case x.kind == "taken-handle":
		x.rival = s.rival(a)
	case order && s.takesCustody(a):
		x.besides = "takes-custody"
	}
	unapproved := s.Version >= 5 && !order && a.Holder != Pool && s.registrars(a) == 0
	for flag, set := range map[byte]bool{
		falseClaim:     unapproved && (s.changesCountry(a) && s.hasReceived(a.Holder) || s.misstates(a)),
		endsUnseenList: !order && s.endsUnseenList(a),
		choseCountry:   unapproved && s.changesCountry(a),
		recordOrder:    order && a.Op >= CreateRecord && s.Version >= Ranked && a.setChange(s.Version) == nil,
		stolenSigner:   len(a.discounted) > 0,
	} {
		if set {
			x.flags |= flag
		}
	}
	return x
}

// rival returns the only other holder that has the handle which a names, or zeros.
func (s *State) rival(a Act) Hash {
	if others := s.namesakes(a.Fields["handle"], a.named()[0]); len(others) == 1 {
		return others[0]
	}
	return Hash{}
}

func (s *State) endsUnseenList(a Act) bool {
	sc := a.setChange(s.Version)
	if sc == nil {
		return false
	}
	after, _ := s.Trial(a)
	return Count(s.ListsOf(sc.Set), func(row ListRow) bool {
		_, stays := after.Lists[row]
		return !stays && row.ID != Hash{} && s.Lists[row].Index >= a.Stamp.Seen
	}) > 0
}

// seats returns those that c names. A holder's own has the zero key.
func (c *Change) seats() []Seat {
	switch c.Op {
	case AddContact, PutContact, RemoveContact, SetRole, SetThreshold:
		return []Seat{c.Seat()}
	}
	return c.Seats
}

// A carry is what its stream is made from, besides the sightings.
type carry struct {
	epochs   []Epoch
	verdicts Quarantine
	chunks   map[uint64][]Hash
	met      map[string]int
}

func (c carry) tookEffect(x sighting) bool {
	v := c.verdicts.Find(x.At)
	return v == nil || v.Skipped != nil
}

func (c carry) stream(seen []sighting) []byte {
	items := map[uint64]*carried{}
	for _, v := range c.verdicts {
		items[v.Index] = &carried{verdict: &v, names: c.chunks[v.Index]}
		c.met["a verdict on a lost entry"] += int(bit(givenUp(c.epochs, v.Index)))
	}
	toReview, disturbed := 0, map[Seat]bool{}
	for i, x := range seen {
		it := &carried{verdict: c.verdicts.Find(x.At), act: &x.Act}
		if c.tookEffect(x) {
			bindsZero := slices.ContainsFunc(x.Seats, func(s Seat) bool { return s.Key == Key{} })
			it.repair = bindsZero && len(disturbed) > 0 || Count(x.seats(), func(s Seat) bool { return disturbed[s] }) > 0
			it.remark = c.remark(x, seen[i+1:])
			toReview += int(bit(x.toReview))
		}
		if it.verdict != nil {
			for _, seat := range x.seats() {
				disturbed[seat] = true
			}
		}
		if it.verdict != nil || it.repair || it.remark != nil {
			items[x.At] = it
		}
	}
	b := encode(string(encode(len(seen), toReview)))
	for _, index := range slices.Sorted(maps.Keys(items)) {
		item := items[index].bytes(index)
		c.met[fmt.Sprint("parts ", item[0])]++
		b = append(b, encode(string(item))...)
	}
	return b
}

// remark returns that on a change which took effect, or nil if it is all zero.
func (c carry) remark(x sighting, later []sighting) []byte {
	shows := func(t sighting) bool {
		return t.showsCountry && t.Buyer == x.Holder && t.Stamp.Seen <= x.At && c.tookEffect(t)
	}
	if x.flags&choseCountry != 0 && x.Fields["country"] != "" && slices.ContainsFunc(later, shows) {
		x.flags |= falseClaim
		c.met["a country that a transfer shows false"]++
	}
	if x.At < LatestRecovery(c.epochs) {
		x.kind, x.besides, x.flags = "", "", x.flags&^(falseClaim|endsUnseenList)
	}
	b := []byte{kindNumbers[x.kind], kindNumbers[x.besides], x.flags}
	if slices.Max(b) == 0 {
		return nil
	}
	c.met["kind "+cmp.Or(x.kind, "none")]++
	c.met["besides "+cmp.Or(x.besides, "none")]++
	for flag := falseClaim; flag <= stolenSigner; flag <<= 1 {
		c.met[fmt.Sprint("flag ", flag)] += int(bit(x.flags&flag != 0))
	}
	if x.kind == "taken-handle" {
		b = encode(b, x.rival)
	}
	return b
}

// A carried is an item. Each part may be missing.
type carried struct {
	verdict *Verdict
	act     *Act
	names   []Hash
	repair  bool
	remark  []byte
}

func (it *carried) bytes(index uint64) []byte {
	b := encode(bit(it.verdict != nil)+2*bit(it.act != nil)+4*bit(it.names != nil)+8*bit(it.repair)+16*bit(it.remark != nil), index)
	if it.verdict != nil {
		b = encode(b, string(it.verdict.append(nil)))
	}
	if it.act != nil {
		b = encode(b, string(it.act.body), list(ascending(slices.Concat(it.act.Keys, it.act.discounted))))
	}
	if it.names != nil {
		b = encode(b, list(it.names))
	}
	return encode(b, it.remark)
}

func list[T ~[32]byte](all []T) []byte {
	b := encode(len(all))
	for _, x := range all {
		b = append(b, x[:]...)
	}
	return b
}
