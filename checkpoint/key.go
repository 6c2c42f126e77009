package checkpoint

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"meridian.example/cadastre/sig"
)

// KeyType is a signed-note signature type.
type KeyType byte

// The signature types in use.
const (
	LogKey      KeyType = 0x01 // Ed25519 over the checkpoint's text
	CosignerKey KeyType = 0x04 // Ed25519 over a time and the text
)

// A Key verifies one log's or one cosigner's signature lines.
type Key struct {
	Name   string
	Type   KeyType
	Public sig.PublicKey
}

// A KeyRef is how a signature line refers to its key.
type KeyRef struct {
	Name string
	ID   uint32
}

// Ref returns the key that the line claims to be from.
func (s Signature) Ref() KeyRef { return KeyRef{s.Name, s.ID} }

// Ref returns the name and key ID on k's signature lines.
func (k Key) Ref() KeyRef {
	sum := sha256.Sum256(append([]byte(k.Name+"\n"), k.material()...))
	return KeyRef{k.Name, binary.BigEndian.Uint32(sum[:])}
}

func (k Key) material() []byte { return append([]byte{byte(k.Type)}, k.Public[:]...) }

// String returns the key as a signed-note verifier key ("vkey").
func (k Key) String() string {
	return fmt.Sprintf("%s+%08x+%s", k.Name, k.Ref().ID, base64.StdEncoding.EncodeToString(k.material()))
}

// ParseKey reads a verifier key of the given type.
func ParseKey(vkey string, want KeyType) (Key, error) {
	if parts := strings.SplitN(vkey, "+", 3); len(parts) == 3 && ValidName(parts[0]) {
		b, err := base64.StdEncoding.DecodeString(parts[2])
		if err == nil && len(b) == 1+ed25519.PublicKeySize {
			if k := (Key{parts[0], want, sig.PublicKey(b[1:])}); k.String() == vkey {
				return k, nil
			}
		}
	}
	return Key{}, fmt.Errorf("%.200q is not an Ed25519 verifier key (NAME+ID+KEY) of type 0x%02x", vkey, byte(want))
}

// Verify reports whether s is k's signature on c.
func (k Key) Verify(c Checkpoint, s Signature) bool {
	if s.Ref() != k.Ref() {
		return false
	}
	if k.Type == LogKey {
		return verify(k.Public, c.Text(), s.Data)
	}
	if len(s.Data) != 8+ed25519.SignatureSize {
		return false
	}
	seconds := binary.BigEndian.Uint64(s.Data)
	return seconds <= math.MaxInt64 && verify(k.Public, cosignedMessage(c, seconds), s.Data[8:])
}

// Other programs check notes with crypto/ed25519, so the rule is that package's, and not package sig's.
var noteRule = &voi.Options{Verify: voi.VerifyOptionsStdLib}

// verify gives the verdicts of [ed25519.Verify], in less time.
func verify(key sig.PublicKey, message, signature []byte) bool {
	return voi.VerifyWithOptions(key[:], message, signature, noteRule)
}

// Find returns k's signature among lines, if every line that claims to be k's
// verifies, as signed-note asks. A false line ends the search and a copy is not
// checked again, so only k's holder can make a long list cost many checks.
func (k Key) Find(c Checkpoint, lines []Signature) (first Signature, ok bool) {
	ref, good := k.Ref(), map[string]bool{}
	for _, s := range lines {
		if s.Ref() != ref || good[string(s.Data)] {
			continue
		}
		if !k.Verify(c, s) {
			return s, false
		}
		if !ok {
			first, ok = s, true
		}
		good[string(s.Data)] = true
	}
	return first, ok
}

// latestSeconds is the start of the year 9999. JSON cannot hold a time much later,
// and time.Time overflows before a timestamp does, and then sorts as the oldest.
const latestSeconds = 253_370_764_800

// Time returns when a cosignature says it was made, but no later than the start
// of the year 9999. A cosignature that says more is valid all the same.
func (s Signature) Time() time.Time {
	if len(s.Data) != 8+ed25519.SignatureSize {
		return time.Time{}
	}
	return time.Unix(int64(min(binary.BigEndian.Uint64(s.Data), latestSeconds)), 0).UTC()
}

func cosignedMessage(c Checkpoint, seconds uint64) []byte {
	return append(fmt.Appendf(nil, "cosignature/v1\ntime %d\n", seconds), c.Text()...)
}

// A Signer makes signature lines under one name: for a log, its origin.
type Signer struct {
	name    string
	public  sig.PublicKey
	private ed25519.PrivateKey
}

// NewSigner returns a signer, which is safe for concurrent use.
func NewSigner(name string, key *sig.PrivateKey) *Signer {
	seed := key.Seed()
	return &Signer{name, key.Public(), ed25519.NewKeyFromSeed(seed[:])}
}

// Sign signs t as the log whose origin is the signer's name.
func (s *Signer) Sign(t Tree) *Signed {
	c := Checkpoint{Origin: s.name, Tree: t}
	id := Key{s.name, LogKey, s.public}.Ref().ID
	return &Signed{c, []Signature{{s.name, id, ed25519.Sign(s.private, c.Text())}}}
}

// Cosign cosigns c as a witness or mirror. The same inputs give the same line.
func (s *Signer) Cosign(c Checkpoint, at time.Time) Signature {
	seconds := uint64(max(at.Unix(), 1)) // tlog-witness forbids a zero timestamp
	data := binary.BigEndian.AppendUint64(nil, seconds)
	data = append(data, ed25519.Sign(s.private, cosignedMessage(c, seconds))...)
	return Signature{s.name, Key{s.name, CosignerKey, s.public}.Ref().ID, data}
}
