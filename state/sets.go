package state

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trie"
)

// This file holds the keys and values of AS sets, and makes a Txn a rules.SetStore.

// The sizes of keys and their parts.
const (
	setIDSize       = 4 + 32
	keyStampSize    = 8 + 8
	setHeadKeySize  = 1 + setIDSize
	setListKeySize  = setHeadKeySize + keyStampSize + 32 + 4
	setPageKeySize  = 2 + setIDSize + keyStampSize + 32
	setExpiryPrefix = 1 + 8
)

var errSetRow = errors.New("a row of an AS set is malformed")

func appendSetID(b []byte, id rules.SetID) []byte {
	return append(binary.BigEndian.AppendUint32(b, id.AS), id.Name[:]...)
}

func setIDAt(b []byte) rules.SetID {
	return rules.SetID{AS: binary.BigEndian.Uint32(b), Name: entry.Hash(b[4:])}
}

func appendKeyStamp(b []byte, s entry.Stamp) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.Seen), s.Seq)
}

func keyStampAt(b []byte) entry.Stamp {
	return entry.Stamp{Seen: binary.BigEndian.Uint64(b), Seq: binary.BigEndian.Uint64(b[8:])}
}

// setsOf is the prefix of one AS number's keys in a space.
func (b *keyBuffer) setsOf(space byte, as uint32) trie.Key {
	return trie.Whole(binary.BigEndian.AppendUint32(append(b[:0], space), as))
}

// setHead is the key of a head, or in spaceSetList the prefix of a set's lists.
func (b *keyBuffer) setHead(space byte, id rules.SetID) trie.Key {
	return trie.Whole(appendSetID(append(b[:0], space), id))
}

func (b *keyBuffer) setList(id rules.SetID, k rules.ListKey) trie.Key {
	key := append(appendKeyStamp(b.setHead(spaceSetList, id).Bytes, k.Stamp), k.ID[:]...)
	return trie.Whole(binary.BigEndian.AppendUint32(key, k.Position))
}

func (b *keyBuffer) setPage(k rules.PageKey) trie.Key {
	key := appendSetID(codec.AppendBool(append(b[:0], spaceSetPage), k.Order), k.Set)
	return trie.Whole(append(appendKeyStamp(key, k.Stamp), k.Link[:]...))
}

func pageKeyAt(b []byte) rules.PageKey {
	rest := b[2+setIDSize:]
	return rules.PageKey{Order: b[1] != 0, Set: setIDAt(b[2:]), Stamp: keyStampAt(rest), Link: entry.Hash(rest[keyStampSize:])}
}

func (b *keyBuffer) setExpiry(period uint64, of trie.Key) trie.Key {
	return trie.Whole(append(binary.BigEndian.AppendUint64(append(b[:0], spaceSetExpiry), period), of.Bytes...))
}

func headSpace(h rules.SetHead) byte {
	if h.HasLists() {
		return spaceSetHead
	}
	return spaceSetEnded
}

func appendSetHead(b []byte, h rules.SetHead) []byte {
	b = appendWrite(h.Floor.Append(b), h.Last)
	if h.HasLists() {
		b = binary.AppendUvarint(codec.AppendBytes(b, h.Name), h.Size)
	}
	return b
}

// decodeSetHead reads a pair of spaceSetHead or spaceSetEnded.
func decodeSetHead(k trie.Key, b []byte) (rules.SetID, rules.SetHead, error) {
	if k.Bits != 8*setHeadKeySize {
		return rules.SetID{}, rules.SetHead{}, errSetRow
	}
	r := codec.NewReader(b)
	h := rules.SetHead{Floor: readStamp(&r), Last: readWrite(&r)}
	if k.Bytes[0] == spaceSetHead {
		h.Name, h.Size = string(r.Bytes()), r.Uint()
	}
	return setIDAt(k.Bytes[1:]), h, r.Finish()
}

func appendSetList(b []byte, l rules.SetList) []byte {
	return codec.AppendBytes(l.Signed.Append(binary.AppendUvarint(append(b, byte(l.Verb)), l.Index)), l.Text)
}

func decodeSetList(k trie.Key, b []byte) (rules.SetList, error) {
	if k.Bits != 8*setListKeySize {
		return rules.SetList{}, errSetRow
	}
	r, key := codec.NewReader(b), k.Bytes[setHeadKeySize:]
	l := rules.SetList{Verb: rules.ListVerb(r.Byte()), Index: r.Uint(), Signed: readStamp(&r), Text: r.Bytes()}
	l.ListKey = rules.ListKey{Stamp: keyStampAt(key), ID: entry.ID(key[keyStampSize:]), Position: binary.BigEndian.Uint32(key[keyStampSize+32:])}
	if l.Verb < rules.ListAdds || l.Verb > rules.ListGap {
		r.Fail(errSetRow)
	}
	return l, r.Finish()
}

func decodeWaitingPage(key rules.PageKey, b []byte) rules.WaitingPage {
	r := codec.NewReader(b)
	return rules.WaitingPage{PageKey: key, Name: string(r.Bytes()), Text: r.Bytes()}
}

// SetHead implements rules.SetReader.
func (v *view) SetHead(id rules.SetID) rules.SetHead {
	var key keyBuffer
	for _, space := range [...]byte{spaceSetHead, spaceSetEnded} {
		k := key.setHead(space, id)
		if b, ok := v.reader.Get(k); ok {
			_, h, _ := decodeSetHead(k, b)
			return h
		}
	}
	return rules.SetHead{}
}

// SetHeads implements rules.SetReader.
func (v *view) SetHeads(r number.Range) iter.Seq2[rules.SetID, rules.SetHead] {
	return func(yield func(rules.SetID, rules.SetHead) bool) {
		if r.Family != number.ASN {
			return
		}
		var prefix, from keyBuffer
		v.reader.Scan(prefix.space(spaceSetHead), from.setsOf(spaceSetHead, uint32(r.First.Lo)), func(k trie.Key, b []byte) bool {
			id, h, err := decodeSetHead(k, b)
			return err != nil || r.Contains(id.Numbers()) && yield(id, h)
		})
	}
}

// HasSetList implements rules.SetReader.
func (v *view) HasSetList(id rules.SetID, k rules.ListKey) bool {
	var key keyBuffer
	_, ok := v.reader.Get(key.setList(id, k))
	return ok
}

// SetLists implements rules.SetReader.
func (v *view) SetLists(id rules.SetID, stamp entry.Stamp) iter.Seq[rules.SetList] {
	return func(yield func(rules.SetList) bool) {
		var prefix, from keyBuffer
		v.reader.Scan(prefix.setHead(spaceSetList, id), from.setList(id, rules.ListKey{Stamp: stamp}), func(k trie.Key, b []byte) bool {
			l, err := decodeSetList(k, b)
			return err != nil || yield(l)
		})
	}
}

// WaitingPage implements rules.SetReader.
func (v *view) WaitingPage(k rules.PageKey) (rules.WaitingPage, bool) {
	var key keyBuffer
	b, ok := v.reader.Get(key.setPage(k))
	return decodeWaitingPage(k, b), ok
}

// WaitingPages implements rules.SetReader.
func (v *view) WaitingPages(id rules.SetID) iter.Seq[rules.WaitingPage] {
	return func(yield func(rules.WaitingPage) bool) {
		var prefix, from keyBuffer
		v.reader.Scan(prefix.join(spaceSetPage, []byte{0}, nil), from.setPage(rules.PageKey{Set: id}), func(k trie.Key, b []byte) bool {
			return k.Bits != 8*setPageKeySize || yield(decodeWaitingPage(pageKeyAt(k.Bytes), b))
		})
	}
}

// SetSizes implements rules.SetReader.
func (v *view) SetSizes(as uint32) rules.SetSizes {
	var key keyBuffer
	b, _ := v.reader.Get(key.setsOf(spaceSetSizes, as))
	r := codec.NewReader(b)
	return rules.SetSizes{Lists: r.Uint(), Pages: r.Uint()}
}

// ExpiredSets implements rules.SetReader.
func (v *view) ExpiredSets(period uint64) ([]rules.SetID, []rules.PageKey) {
	heads, pages, _ := v.expiredSets(period)
	return heads, pages
}

// expiredSets also returns the earliest expiry of any head or page.
func (v *view) expiredSets(period uint64) (heads []rules.SetID, pages []rules.PageKey, earliest uint64) {
	earliest = math.MaxUint64
	var key keyBuffer
	v.reader.Scan(key.space(spaceSetExpiry), trie.Key{}, func(k trie.Key, _ []byte) bool {
		if len(k.Bytes) < setExpiryPrefix {
			return true
		}
		expiry, of := binary.BigEndian.Uint64(k.Bytes[1:]), k.Bytes[setExpiryPrefix:]
		earliest = min(earliest, expiry)
		switch {
		case expiry > period:
			return false
		case len(of) == setHeadKeySize:
			heads = append(heads, setIDAt(of[1:]))
		case len(of) == setPageKeySize:
			pages = append(pages, pageKeyAt(of))
		}
		return true
	})
	return heads, pages, earliest
}

// ExpiredSets implements rules.SetReader.
func (x *Txn) ExpiredSets(period uint64) (heads []rules.SetID, pages []rules.PageKey) {
	if period >= x.earliestOfSets {
		heads, pages, x.earliestOfSets = x.expiredSets(period)
	}
	return heads, pages
}

func (x *Txn) listSetExpiry(period uint64, of trie.Key) {
	var key keyBuffer
	x.put(key.setExpiry(period, of))
	x.earliestOfSets = min(x.earliestOfSets, period)
}

// PutSetHead implements rules.SetStore.
func (x *Txn) PutSetHead(id rules.SetID, h rules.SetHead) {
	var key, index keyBuffer
	old := x.SetHead(id)
	k := key.setHead(headSpace(old), id)
	x.delete(k)
	if period, ok := old.Expiry(); ok {
		x.delete(index.setExpiry(period, k))
	}
	if h == (rules.SetHead{}) {
		return
	}
	k, x.buf = key.setHead(headSpace(h), id), appendSetHead(x.buf[:0], h)
	x.put(k, x.buf)
	if period, ok := h.Expiry(); ok {
		x.listSetExpiry(period, k)
	}
}

// PutSetList implements rules.SetStore.
func (x *Txn) PutSetList(id rules.SetID, l rules.SetList) {
	var key keyBuffer
	x.buf = appendSetList(x.buf[:0], l)
	x.put(key.setList(id, l.ListKey), x.buf)
}

// DeleteSetList implements rules.SetStore.
func (x *Txn) DeleteSetList(id rules.SetID, k rules.ListKey) {
	var key keyBuffer
	x.delete(key.setList(id, k))
}

// PutWaitingPage implements rules.SetStore.
func (x *Txn) PutWaitingPage(p rules.WaitingPage) {
	var key keyBuffer
	k := key.setPage(p.PageKey)
	x.buf = codec.AppendBytes(codec.AppendBytes(x.buf[:0], p.Name), p.Text)
	x.put(k, x.buf)
	x.listSetExpiry(p.Expiry(), k)
}

// DeleteWaitingPage implements rules.SetStore.
func (x *Txn) DeleteWaitingPage(page rules.PageKey) {
	var key, index keyBuffer
	k := key.setPage(page)
	x.delete(k)
	x.delete(index.setExpiry(page.Expiry(), k))
}

// PutSetSizes implements rules.SetStore.
func (x *Txn) PutSetSizes(as uint32, sizes rules.SetSizes) {
	var key keyBuffer
	if sizes == (rules.SetSizes{}) {
		x.delete(key.setsOf(spaceSetSizes, as))
		return
	}
	x.buf = binary.AppendUvarint(binary.AppendUvarint(x.buf[:0], sizes.Lists), sizes.Pages)
	x.put(key.setsOf(spaceSetSizes, as), x.buf)
}
