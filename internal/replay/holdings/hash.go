package holdings

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/sig"
)

// The secret is random, so that no history can be shaped to crowd one shard or slot.
var secret = [...]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64() | 1}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// hashName takes three multiplications, and is several times as quick as package maphash.
func hashName(name *[32]byte, within uint32) uint32 {
	le := binary.LittleEndian
	front := fold(le.Uint64(name[:])^secret[0], le.Uint64(name[8:])^secret[1])
	back := fold(le.Uint64(name[16:])^secret[2], le.Uint64(name[24:])^secret[3])
	return uint32(fold(front^secret[4]+uint64(within), back^secret[5]))
}

func hashHolder(id *entry.HolderID) uint32 { return hashName((*[32]byte)(id), 0) }

var poolHash = hashHolder(&entry.Pool)

// hashContact is given the hash of the holder.
func hashContact(holder uint32, key *sig.PublicKey) uint32 { return hashName((*[32]byte)(key), holder) }

// same compares two names without a call.
func same[T ~[32]byte](a, b *T) bool { return codec.Equal32((*a)[:], (*b)[:]) }

func isPool(id *entry.HolderID) bool { return same(id, &entry.Pool) }
