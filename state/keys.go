package state

import (
	"crypto/sha256"
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trie"
)

// A key's first byte is its space. Numbers use their family's byte. The values
// put numbers and holders, which every lookup reads, nearest to the root.
const (
	spaceHolder    = 0x80 // id
	spaceSetHead   = 0xa0 // AS number, SHA-256 of the set's name
	spaceSetEnded  = 0xa1 // the same, for a head with no list
	spaceSetList   = 0xa2 // the same, stamp, ID, position
	spaceSetPage   = 0xa3 // order flag, AS number, SHA-256 of the name, stamp, link
	spaceSetExpiry = 0xa4 // period, a key of spaceSetEnded or spaceSetPage
	spaceSetSizes  = 0xa5 // AS number
	spaceContact   = 0xc0 // id, key
	spaceHandle    = 0xd0 // SHA-256 of the folded handle, id
	spaceHeld      = 0xd8 // id, range
	spaceMeta      = 0xe0
	spaceTombstone = 0xe8 // id, key
	spaceMark      = 0xf0 // kind, SHA-256 of the value
	spaceOrdered   = 0xf4 // subject
	spaceExpiry    = 0xf8 // period, name
)

// A keyBuffer holds any key, and lives on its user's stack.
type keyBuffer [setExpiryPrefix + setPageKeySize]byte

func (b *keyBuffer) join(space byte, first, second []byte) trie.Key {
	b[0] = space
	n := 1 + copy(b[1:], first)
	return trie.Whole(b[:n+copy(b[n:], second)])
}

func (b *keyBuffer) space(space byte) trie.Key { return b.join(space, nil, nil) }

func (b *keyBuffer) holder(id entry.HolderID) trie.Key { return b.join(spaceHolder, id[:], nil) }

func (b *keyBuffer) contact(id entry.HolderID, key sig.PublicKey, live bool) trie.Key {
	if live {
		return b.join(spaceContact, id[:], key[:])
	}
	return b.join(spaceTombstone, id[:], key[:])
}

// handle is the key of one holder of a handle, or with no id the prefix of all.
func (b *keyBuffer) handle(handle string, id []byte) trie.Key {
	sum := sha256.Sum256([]byte(rules.FoldHandle(handle)))
	return b.join(spaceHandle, sum[:], id)
}

func (b *keyBuffer) held(id entry.HolderID, r number.Range) trie.Key {
	return trie.Whole(r.Append(b.join(spaceHeld, id[:], nil).Bytes))
}

func (b *keyBuffer) mark(value []byte) trie.Key {
	sum := sha256.Sum256(value)
	return b.join(spaceMark, value[:1], sum[:])
}

func (b *keyBuffer) ordered(s rules.Subject) trie.Key { return b.join(spaceOrdered, s[:], nil) }

func (b *keyBuffer) expiry(period uint64, name entry.Name) trie.Key {
	return trie.Whole(name.Append(binary.BigEndian.AppendUint64(append(b[:0], spaceExpiry), period)))
}

// numbers is the key of the bucket for r: its family and the longest prefix
// that covers it.
func (b *keyBuffer) numbers(r number.Range) trie.Key {
	return trie.Key{Bytes: r.Append(b[:0]), Bits: 8 + r.CommonBits()}
}

// block is the numbers under a key of family f's space. It reports false for a
// key that is too long for one.
func block(f number.Family, k trie.Key) (number.Range, bool) {
	if k.Bits-8 > f.Bits() {
		return number.Range{}, false
	}
	var b [16]byte
	copy(b[16-f.Bits()/8:], k.Bytes[1:])
	return number.Prefix(f, number.Number{Hi: binary.BigEndian.Uint64(b[:]), Lo: binary.BigEndian.Uint64(b[8:])}, k.Bits-8), true
}

// half is the lower (0) or upper (1) half of a block of two or more numbers.
func half(block number.Range, bit int) number.Range {
	if bit == 0 {
		return number.Prefix(block.Family, block.First, block.CommonBits()+1)
	}
	return number.Prefix(block.Family, block.Last, block.CommonBits()+1)
}
