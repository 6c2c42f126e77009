package model

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A Class has its byte in the quarantine.
type Class byte

const (
	ClassUnauthorized Class = iota + 1
	ClassSuperseded
	ClassVoided
	ClassDependent
	_
	ClassInapplicable
)

// A Verdict is the judgment of an entry that failed, wholly or in part.
type Verdict struct {
	Index   uint64
	ID      Hash
	Class   Class
	Fault   Fault
	Skipped []Range
	Links   []uint64
}

// verdict judges a, or returns nil if nothing in it failed.
func (all claims) verdict(s *State, a Act, o Outcome) *Verdict {
	v := &Verdict{Index: a.At, ID: a.ID, Fault: o.Fault}
	named := s.Atoms.In(a.Numbers)
	var skipped Atoms
	for _, atom := range named {
		f, missed := o.Misses[atom]
		if missed && (v.Fault == none || v.Fault == superseded) {
			v.Fault = f
		}
		if missed || slices.Contains(a.barred, atom) {
			skipped = append(skipped, atom)
		}
	}
	if o.Fault == none && len(skipped) < len(named) {
		v.Skipped = skipped.Runs()
	}
	switch v.Fault {
	case none:
		return nil
	case voided:
		v.Class = ClassVoided
	case wrongContext, expired, superseded:
		v.Class = ClassSuperseded
	default:
		v.Class = ClassUnauthorized
		if v.Links = all.account(s, a, o); v.Links != nil {
			v.Class = ClassDependent
		} else if a.version >= 8 && slices.Contains([]Fault{noContact, limitedKey, notHeld, noRecord}, v.Fault) {
			v.Class = ClassInapplicable
		}
	}
	return v
}

// A Quarantine is verdicts in order of index.
type Quarantine []Verdict

// Find returns the verdict at index, or nil.
func (q Quarantine) Find(index uint64) *Verdict {
	if i := slices.IndexFunc(q, func(v Verdict) bool { return v.Index == index }); i >= 0 {
		return &q[i]
	}
	return nil
}

// Causes returns the root causes of each dependent change.
func (q Quarantine) Causes() map[uint64][]uint64 {
	causes := map[uint64][]uint64{}
	for _, v := range q {
		for _, link := range v.Links {
			found, dependent := causes[link]
			if !dependent {
				found = []uint64{link}
			}
			causes[v.Index] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(causes[v.Index], found))))
		}
	}
	for index, all := range causes {
		causes[index] = lowest(all)
	}
	return causes
}

func lowest(ascending []uint64) []uint64 { return ascending[:min(len(ascending), 64)] }

// Root is the quarantine root.
func (q Quarantine) Root() Hash {
	var leaves [][]byte
	for _, v := range q {
		leaves = append(leaves, v.append(nil))
	}
	return treeHash(leaves)
}

// treeHash is that of RFC 6962, section 2.1.
func treeHash(leaves [][]byte) Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return sum(encode(byte(0), leaves[0]))
	}
	k := 1
	for 2*k < len(leaves) {
		k *= 2
	}
	return sum(encode(byte(1), treeHash(leaves[:k]), treeHash(leaves[k:])))
}

func (v Verdict) append(b []byte) []byte {
	b = append(binary.AppendUvarint(b, v.Index), v.ID[:]...)
	b = binary.AppendUvarint(append(b, byte(v.Class), byte(v.Fault)), uint64(len(v.Skipped)))
	for _, r := range v.Skipped {
		b = r.append(b)
	}
	b = binary.AppendUvarint(b, uint64(len(v.Links)))
	for _, link := range v.Links {
		b = binary.AppendUvarint(b, link)
	}
	return b
}
