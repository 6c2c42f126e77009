package entry

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/sig"
)

const (
	// ChangeDomain precedes a change's body in the hash that is its ID.
	ChangeDomain = "cadastre/change/v1\n"

	algorithmEd25519 = 1
	signatureSize    = 1 + 32 + 64

	// MaxSignatures is the most signatures that one change carries.
	MaxSignatures = 64
)

// Stamp orders writes to one thing. Seen is the log size that the signer last
// saw, and Seq is a number that the signer raises.
type Stamp struct {
	Seen uint64 `json:"seen"`
	Seq  uint64 `json:"seq"`
}

// Less reports whether s is the lower stamp.
func (s Stamp) Less(t Stamp) bool { return s.Seen < t.Seen || s.Seen == t.Seen && s.Seq < t.Seq }

// Compare orders stamps as cmp.Compare does.
func (s Stamp) Compare(t Stamp) int {
	return cmp.Or(cmp.Compare(s.Seen, t.Seen), cmp.Compare(s.Seq, t.Seq))
}

// Max is the higher of s and t.
func (s Stamp) Max(t Stamp) Stamp {
	if s.Less(t) {
		return t
	}
	return s
}

// Append appends the stamp's two varints.
func (s Stamp) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, s.Seen), s.Seq)
}

// Signature is one key's Ed25519 signature of a change's ID.
type Signature struct {
	Key   sig.PublicKey
	Value sig.Signature
}

// Change is one signed operation.
type Change struct {
	// Context names the registry and its latest recovery.
	Context    Hash
	Stamp      Stamp
	Op         Op
	Signatures []Signature
}

// AppendBody appends the signed part of the entry.
func (c *Change) AppendBody(b []byte) []byte {
	b = append(b, byte(TypeChange), byte(c.Op.Code()))
	b = append(b, c.Context[:]...)
	return c.Op.append(c.Stamp.Append(b))
}

// AppendSignatures completes a body into an entry.
func AppendSignatures(body []byte, signatures []Signature) []byte {
	b := binary.AppendUvarint(body, uint64(len(signatures)))
	for i := range signatures {
		b = append(b, algorithmEd25519)
		b = append(b, signatures[i].Key[:]...)
		b = append(b, signatures[i].Value[:]...)
	}
	return b
}

// ZeroSignatures blanks the values of the n signatures that b ends with, and keeps their keys.
func ZeroSignatures(b []byte, n int) {
	for i := range n {
		end := len(b) - i*signatureSize
		clear(b[end-len(sig.Signature{}) : end])
	}
}

// Bytes is the log entry.
func (c *Change) Bytes() []byte { return AppendSignatures(c.AppendBody(nil), c.Signatures) }

// BodyID is the ID of the change with this body.
func BodyID(body []byte) ID { return Sum(ChangeDomain, body) }

// ID is the change's identity. Signatures do not alter it.
func (c *Change) ID() ID { return BodyID(c.AppendBody(nil)) }

// Sign adds key's signature, in place of any earlier one by the same key.
func (c *Change) Sign(key *sig.PrivateKey) {
	public := key.Public()
	c.Signatures = slices.DeleteFunc(c.Signatures, func(s Signature) bool { return s.Key == public })
	c.Signatures = append(c.Signatures, Signature{public, key.Sign(c.ID())})
}

// Check reports why a change built in memory would not parse, if it would not.
func (c *Change) Check() error {
	if c.Op == nil {
		return errors.New("malformed change: it has no operation")
	}
	_, err := ParseChange(c.Bytes())
	return err
}

// ParseChange reads a change without checking its signatures. There is one
// encoding of each change, so Bytes returns b again. Fields alias b.
func ParseChange(b []byte) (*Change, error) {
	c := new(Change)
	if _, err := new(Decoder).Decode(b, c); err != nil {
		return nil, err
	}
	return c, nil
}

// Decoder parses record changes without allocating. Each call overwrites the
// RecordOp of the one before.
type Decoder struct {
	// Reuse has each call overwrite any earlier operation, of whatever kind. A caller
	// that keeps none is then spared most other allocations too.
	Reuse bool

	reader codec.Reader
	record RecordOp
	ops    map[Code]Op
}

// op returns memory for an operation other than on a record, or nil if the code is unknown.
func (d *Decoder) op(code Code) Op {
	op := d.ops[code]
	if op != nil {
		return op
	}
	op = newOp(code)
	// BindKeys appends to what it has, and may be long.
	if d.Reuse && code != CodeBindKeys {
		if d.ops == nil {
			d.ops = map[Code]Op{}
		}
		d.ops[code] = op
	}
	return op
}

// Decode parses b into c, reusing c.Signatures, and returns the body.
func (d *Decoder) Decode(b []byte, c *Change) (body []byte, err error) {
	if len(b) > MaxSize {
		return nil, fmt.Errorf("malformed change: it has %d bytes, and the limit is %d", len(b), MaxSize)
	}
	r := &d.reader
	r.Reset(b)
	if Type(r.Byte()) != TypeChange {
		return nil, errors.New("malformed change: its first byte is not 1")
	}
	code := Code(r.Byte())
	if code >= CodeCreateRecord && code <= CodeDeleteRecord {
		d.record.Action, c.Op = code, &d.record
	} else {
		c.Op = d.op(code)
	}
	if c.Op == nil {
		return nil, fmt.Errorf("malformed change: unknown operation %d", code)
	}
	c.Context = r.Hash()
	c.Stamp = Stamp{r.Uint(), r.Uint()}
	c.Op.read(r)
	body = b[:len(b)-r.Len()]
	c.Signatures = readSignatures(r, c.Signatures[:0])
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("malformed change (%s): %w", code, err)
	}
	return body, nil
}

func readSignatures(r *codec.Reader, list []Signature) []Signature {
	n := r.Count(signatureSize)
	if n > MaxSignatures {
		r.Fail(fmt.Errorf("it has %d signatures, and the limit is %d", n, MaxSignatures))
		return list
	}
	for range n {
		s := r.Take(signatureSize)
		if s[0] != algorithmEd25519 {
			r.Fail(fmt.Errorf("unknown signature algorithm %d", s[0]))
			break
		}
		list = append(list, Signature{sig.PublicKey(s[1:33]), sig.Signature(s[33:])})
	}
	return list
}

func appendKey(b []byte, key sig.PublicKey) []byte {
	return append(append(b, algorithmEd25519), key[:]...)
}

func readKey(r *codec.Reader) sig.PublicKey {
	if algorithm := r.Byte(); algorithm != algorithmEd25519 {
		r.Fail(fmt.Errorf("unknown key algorithm %d", algorithm))
	}
	return r.Hash()
}
