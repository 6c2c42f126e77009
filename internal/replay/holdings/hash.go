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
var (
	secret   [6]uint64
	poolHash uint32
)

func init() { DrawSecret(rand.Uint64) }

// DrawSecret replaces the secret of the hashes. A test may call it as its program starts, so that a run can be repeated.
func DrawSecret(draw func() uint64) {
	secret = [...]uint64{draw(), draw(), draw(), draw(), draw(), draw() | 1}
	poolHash = hashHolder(&entry.Pool)
}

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

// hashContact is given the hash of the holder.
func hashContact(holder uint32, key *sig.PublicKey) uint32 { return hashName((*[32]byte)(key), holder) }

// same compares two names without a call.
func same[T ~[32]byte](a, b *T) bool { return codec.Equal32((*a)[:], (*b)[:]) }

func isPool(id *entry.HolderID) bool { return same(id, &entry.Pool) }
