package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// This is "Keys" and "Values" in docs/spec/state.md.

// Root is the state root.
func (s *State) Root() Hash {
	t := s.trie()
	return t.hash(slices.Sorted(maps.Keys(t)))
}

func (s *State) trie() trie {
	t := trie{}
	meta := encode(s.Version, s.Context, s.NextImport, s.Threshold, len(s.Trustees))
	for _, k := range s.Trustees {
		meta = append(meta, k[:]...)
	}
	t.put(0xe0, nil, meta)
	for m := range s.Marks {
		value := encode(m.Kind, m.Holder, m.Hash, m.Index)
		t.put(0xf0, encode(m.Kind, sum(value)), value)
	}
	for subject, stamp := range s.Subjects {
		t.put(0xf4, subject[:], encode(stamp))
	}
	s.putHolders(t)
	s.putBuckets(t)
	s.putSets(t)
	return t
}

// encode writes an int or a uint64 as a uint, a string as bytes, and a []byte as it is.
func encode(parts ...any) (b []byte) {
	for _, part := range parts {
		switch p := part.(type) {
		case byte:
			b = append(b, p)
		case bool:
			b = append(b, bit(p))
		case int:
			b = binary.AppendUvarint(b, uint64(p))
		case uint64:
			b = binary.AppendUvarint(b, p)
		case uint32:
			b = binary.BigEndian.AppendUint32(b, p)
		case string:
			b = append(binary.AppendUvarint(b, uint64(len(p))), p...)
		case []byte:
			b = append(b, p...)
		case Hash:
			b = append(b, p[:]...)
		case Range:
			b = p.append(b)
		case Stamp:
			b = encode(b, p.Seen, p.Seq)
		case Write:
			b = encode(b, p.Index, p.Signer, p.Order)
		case Document:
			b = encode(b, p.Index, p.Hash)
		default:
			panic(fmt.Sprintf("docs/spec/state.md gives no bytes for a %T", p))
		}
	}
	return b
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func sum[T string | []byte](b T) Hash { return sha256.Sum256([]byte(b)) }
func wide(v uint64) []byte            { return binary.BigEndian.AppendUint64(nil, v) }

func (s *State) putHolders(t trie) {
	for id, h := range s.Holders {
		transfer, manage := h.Thresholds[RoleTransfer], h.Thresholds[RoleManage]
		t.put(0x80, id[:], encode(h.Floor, byte(transfer.Need), transfer.Stamp, byte(manage.Need), manage.Stamp, h.LastResort, h.Imported, h.Write, string(h.table())))
		if handle := h.Fields["handle"].Value; handle != "" {
			t.put(0xd0, encode(sum(strings.ToUpper(handle)), id), nil)
		}
	}
	for seat, c := range s.Contacts {
		key := encode(seat.Holder, Hash(seat.Key))
		switch {
		case c.Live:
			details := encode(false)
			if c.Details != (Document{}) {
				details = encode(true, c.Details)
			}
			value := encode(c.Floor, c.Roles, c.RoleStamps[RoleEdit], c.RoleStamps[RoleTransfer], c.RoleStamps[RoleManage], details, c.DetailsStamp, c.Write)
			if c.Limit != (Range{}) {
				value = encode(value, c.Limit)
			}
			t.put(0xc0, key, value)
		case c.Write != Write{}:
			t.put(0xe8, key, encode(c.Floor, c.Write))
		case c.Floor != Stamp{}:
			t.put(0xe8, key, encode(c.Floor))
		}
	}
}

func (o Object) table() (b []byte) {
	for _, name := range slices.Sorted(maps.Keys(o.Fields)) {
		b = append(b, encode(name, o.Fields[name].Value, o.Fields[name].Stamp)...)
	}
	return b
}

func (c Cell) bytes() []byte {
	b := encode(bit(c.Live)+2*bit(c.Imported)+4*bit(c.Write.Order), c.Floor)
	if c.Live || c.Write != (Write{}) {
		b = encode(b, c.Write.Index, c.Write.Signer, c.table())
	}
	return b
}

func recordBytes(n Name, pieces []recordPiece) (b []byte) {
	for _, p := range pieces {
		if p.Range == n.Range {
			b = append(b, encode(false, string(p.bytes()))...)
		} else {
			b = append(b, encode(true, p.Range, string(p.bytes()))...)
		}
	}
	return b
}

type bucketItem struct {
	Range
	kind byte
	body []byte
}

func (s *State) putBuckets(t trie) {
	items := slices.Concat(s.holdingItems(t), s.recordItems(t))
	slices.SortFunc(items, func(a, b bucketItem) int {
		return cmp.Or(a.First.compare(b.First), b.Last.compare(a.Last), cmp.Compare(a.kind, b.kind))
	})
	for _, it := range items {
		pad := 16 - Widths[it.Family]
		key := commonPrefix(bits(encode(it.Family, it.First[pad:])), bits(encode(it.Family, it.Last[pad:])))
		t[key] = append(t[key], encode(it.kind, it.Range, string(it.body))...)
	}
}

// holdingItems also puts the holdings' D8 keys in t.
func (s *State) holdingItems(t trie) (items []bucketItem) {
	pieces := map[int]Atoms{}
	for _, atom := range s.Atoms {
		if h, held := s.Holdings[atom]; held {
			pieces[h.Piece] = append(pieces[h.Piece], atom)
		}
	}
	for _, atoms := range pieces {
		h := s.Holdings[atoms[0]]
		body := encode(h.Holder, h.Stamp, h.Write, h.Imported, len(h.Evidence))
		for _, d := range h.Evidence {
			body = append(body, encode(d)...)
		}
		for _, run := range atoms.Runs() {
			items = append(items, bucketItem{run, 2, body})
			t.put(0xd8, encode(h.Holder, run), nil)
		}
	}
	return items
}

// recordItems also puts the records' F8 keys in t.
func (s *State) recordItems(t trie) (items []bucketItem) {
	names, periods := map[Name]bool{}, map[Name][]uint64{}
	for p, c := range s.Cells {
		names[p.Name] = true
		if !c.Live {
			periods[p.Name] = append(periods[p.Name], c.Floor.period())
		}
	}
	for n := range names {
		items = append(items, bucketItem{n.Range, bit(n.Assignment), recordBytes(n, s.recordPieces(n, 0))})
	}
	for n, all := range periods {
		t.put(0xf8, encode(wide(slices.Min(all)), n.bytes()), nil)
	}
	return items
}

func (s Set) bytes() []byte { return encode(s.AS.First[12:], sum(s.Name)) }

func (s *State) putSets(t trie) {
	expiring := func(first byte, rest, value []byte, by Stamp) {
		t.put(first, rest, value)
		t.put(0xa4, encode(wide(by.period()), first, rest), nil)
	}
	sets := map[Set]bool{}
	for set := range s.Heads {
		sets[set] = true
	}
	for row, l := range s.Lists {
		t.put(0xa2, encode(row.Set.bytes(), wide(row.Stamp.Seen), wide(row.Stamp.Seq), row.ID, row.Position), encode(l.Verb, l.Index, l.Own, l.Text))
	}
	for row, text := range s.Pages {
		sets[row.Set] = true
		key := encode(row.Order, row.Set.bytes(), wide(row.Own.Seen), wide(row.Own.Seq), sum(encode(row.For, row.Hash)))
		expiring(0xa3, key, encode(row.Set.Name, text), row.Own)
	}
	for set := range sets {
		own, lists, pages := s.setSizes(set, 0)
		if head := s.Heads[set]; own > 0 {
			t.put(0xa0, set.bytes(), encode(head.Floor, head.Write, set.Name, own))
		} else if head != (Head{}) {
			expiring(0xa1, set.bytes(), encode(head.Floor, head.Write), head.Floor)
		}
		if lists+pages > 0 {
			t.put(0xa5, set.AS.First[12:], encode(lists, pages))
		}
	}
}
