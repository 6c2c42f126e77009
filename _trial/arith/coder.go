// Package dense is a trial of a denser coding for the wire. It believes nothing: the reader hashes what it decodes.
//
// Each model is written once, for both directions: a call takes the value if the coder writes, and returns it in any case.
// The trial's decoder panics on bad input, where a product's must fail within bounds.
package dense

import (
	"encoding/binary"
	"math/bits"
)

// A prob is the chance of a 1, offset by a half, in 22 bits, and how often it was used, in 10.
type prob uint32

var rates = func() (r [1024]int64) {
	for i := range r {
		r[i] = int64(65536 / (float64(i) + 1.5))
	}
	return r
}()

// A coder has a stream of modelled bits, one of plain bits, and one of plain bytes.
type coder struct {
	reads         bool
	low, high, x  uint32
	coded, bits   []byte
	bytes         []byte
	held          uint64
	heldBits      uint
	part, counted int
	Parts         *Parts
}

// Parts counts the bits that each part took.
type Parts [parts]int64

const (
	Kinds = iota
	Stamps
	Names
	Signers
	Text
	Other
	Signatures
	Seals
	parts
)

// PartNames are in the order of Parts.
var PartNames = [parts]string{"kinds", "stamps", "holders and ranges", "signers", "text", "other", "signatures", "seals"}

func (c *coder) in(part int) {
	if c.Parts != nil {
		now := 8*(len(c.coded)+len(c.bits)+len(c.bytes)) + int(c.heldBits)
		c.Parts[c.part] += int64(now - c.counted)
		c.part, c.counted = part, now
	}
}

func newWriter(p *Parts) *coder { return &coder{high: ^uint32(0), Parts: p} }

func (c *coder) finish() []byte {
	c.in(0)
	c.coded = binary.BigEndian.AppendUint32(c.coded, c.low)
	c.plain(0, 7)
	out := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(c.coded))), uint64(len(c.bits)))
	return append(append(append(out, c.coded...), c.bits...), c.bytes...)
}

func newReader(b []byte) *coder {
	n, i := binary.Uvarint(b)
	m, j := binary.Uvarint(b[i:])
	b = b[i+j:]
	return &coder{reads: true, high: ^uint32(0), x: binary.BigEndian.Uint32(b), coded: b[4:n], bits: b[n : n+m], bytes: b[n+m:]}
}

func (c *coder) bit(p *prob, b uint64) uint64 {
	chance, n := int64(*p>>10^1<<21), *p&1023
	mid := c.low + uint32(uint64(c.high-c.low)*uint64(chance>>6|1)>>16)
	if c.reads {
		if b = 0; c.x <= mid {
			b = 1
		}
	}
	if b != 0 {
		c.high, chance = mid, chance+(1<<22-1-chance)*rates[n]>>16
	} else {
		c.low, chance = mid+1, chance-chance*rates[n]>>16
	}
	*p = prob(chance^1<<21)<<10 | min(n+1, 1023)
	for (c.low^c.high)>>24 == 0 {
		if c.reads {
			c.x, c.coded = c.x<<8|uint32(c.coded[0]), c.coded[1:]
		} else {
			c.coded = append(c.coded, byte(c.low>>24))
		}
		c.low, c.high = c.low<<8, c.high<<8|255
	}
	return b
}

func (c *coder) flag(p *prob, is bool) bool {
	var b uint64
	if is {
		b = 1
	}
	return c.bit(p, b) == 1
}

// tree codes n bits, with 2^n probs.
func (c *coder) tree(p []prob, n int, v uint64) uint64 {
	at := uint64(1)
	for i := n - 1; i >= 0; i-- {
		at = at<<1 | c.bit(&p[at], v>>i&1)
	}
	return at - 1<<n
}

func (c *coder) plain(v uint64, n uint) uint64 {
	if n > 32 {
		return c.plain(v&(1<<32-1), 32) | c.plain(v>>32, n-32)<<32
	}
	if !c.reads {
		v &= 1<<n - 1
		c.held |= v << c.heldBits
		for c.heldBits += n; c.heldBits >= 8; c.heldBits -= 8 {
			c.bits, c.held = append(c.bits, byte(c.held)), c.held>>8
		}
		return v
	}
	for ; c.heldBits < n; c.heldBits += 8 {
		c.held, c.bits = c.held|uint64(c.bits[0])<<c.heldBits, c.bits[1:]
	}
	v, c.held, c.heldBits = c.held&(1<<n-1), c.held>>n, c.heldBits-n
	return v
}

// below codes one of n equally likely values.
func (c *coder) below(v, n uint64) uint64 {
	k := uint(bits.Len64(n) - 1)
	short := 1<<(k+1) - n
	top := v
	if v >= short {
		top = (v + short) >> 1
	}
	if top = c.plain(top, k); top < short {
		return top
	}
	return top<<1 | c.plain(v+short, 1) - short
}

// raw returns n bytes as they are.
func (c *coder) raw(b []byte, n int) []byte {
	if c.reads {
		b, c.bytes = c.bytes[:n:n], c.bytes[n:]
	} else {
		c.bytes = append(c.bytes, b...)
	}
	return b
}

// A number is the model of one: its length, and then its first bits.
type number struct {
	length [32]prob
	long   [64]prob
	top    [65][8]prob
}

func (c *coder) number(m *number, v uint64) uint64 {
	own := uint64(bits.Len64(v))
	n := c.tree(m.length[:], 5, min(own, 31))
	if n == 31 {
		n += c.tree(m.long[:], 6, own-31)
	}
	if n < 2 {
		return n
	}
	rest := uint(n - 1 - min(n-1, 3))
	k := int(n-1) - int(rest)
	return (1<<k|c.tree(m.top[n][:], k, v>>rest&(1<<k-1)))<<rest | c.plain(v, rest)
}

func (c *coder) signed(m *number, v int64) int64 {
	u := c.number(m, uint64(v<<1^v>>63))
	return int64(u>>1) ^ -int64(u&1)
}

// A blob is the model of bytes with no other: each by its place.
type blob struct {
	length number
	bytes  [160][256]prob
}

func (c *coder) blob(m *blob, dst, b []byte) []byte {
	for i := range int(c.number(&m.length, uint64(len(b)))) {
		dst = append(dst, byte(c.tree(m.bytes[min(i, 159)][:], 8, uint64(at(b, i)))))
	}
	return dst
}

// at is for a reader, which has no input.
func at[T any](list []T, i int) (v T) {
	if i < len(list) {
		v = list[i]
	}
	return v
}

// Adaptive returns what one column takes under this coder.
func Adaptive(column []byte) int {
	c, p := newWriter(nil), new([256]prob)
	for _, b := range column {
		c.tree(p[:], 8, uint64(b))
	}
	return len(c.coded) + 1
}
