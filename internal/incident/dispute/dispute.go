// Package dispute is the file in which a holder tells the registry which logged changes it did
// not make, and which of its keys were stolen. docs/spec/notices.md specifies it.
//
// A dispute changes nothing by itself. It is evidence for the trustees' ruling, and package
// incident/disputes weighs it against the log.
package dispute

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	format = "cadastre dispute 1"
	// domain begins the hashed bytes, so that no signature of a dispute holds for anything else that a key signs.
	domain = "cadastre/dispute/v1\n"
)

// The limits of one dispute.
const (
	MaxFileBytes = 4 << 20
	MaxEntries   = 10_000
	MaxKeys      = 256
	MaxNoteBytes = 2000
)

// A Dispute is one holder's signed word on some entries of the log.
type Dispute struct {
	Format string `json:"format"`
	// Origin names the registry and its epoch, as the first line of a checkpoint does. A recovery
	// that gives up a branch puts other entries at its indexes.
	Origin string         `json:"origin"`
	Holder entry.HolderID `json:"holder"`
	// NotMine are changes that the holder did not make, or did not make freely. Mine are those that it did.
	NotMine []Entry `json:"not_mine,omitempty"`
	Mine    []Entry `json:"mine,omitempty"`
	Stolen  []Theft `json:"stolen,omitempty"`
	// Note is the holder's own text, for people.
	Note       string      `json:"note,omitempty"`
	Signatures []Signature `json:"signatures"`
}

// An Entry names a logged change. ID is zero if the holder could not fetch it.
type Entry struct {
	Index uint64   `json:"index"`
	ID    entry.ID `json:"id,omitzero"`
}

// A Theft disowns all that a key signed from an entry on, but for what the dispute lists as Mine.
type Theft struct {
	Key  sig.PublicKey `json:"key"`
	From uint64        `json:"from"`
}

// A Signature is one key's signature of the Digest.
type Signature struct {
	Key   sig.PublicKey `json:"key"`
	Value sig.Signature `json:"value"`
}

// New returns an empty dispute of a holder, in an epoch.
func New(epoch *trust.Epoch, holder entry.HolderID) *Dispute {
	return &Dispute{Format: format, Origin: epoch.Origin, Holder: holder}
}

// Digest is what the keys sign. It covers the values and not the file's bytes, which mail may alter.
func (d *Dispute) Digest() entry.Hash {
	b := append(codec.AppendBytes(nil, d.Origin), d.Holder[:]...)
	for _, list := range [][]Entry{d.NotMine, d.Mine} {
		b = binary.AppendUvarint(b, uint64(len(list)))
		for _, e := range list {
			b = append(binary.AppendUvarint(b, e.Index), e.ID[:]...)
		}
	}
	b = binary.AppendUvarint(b, uint64(len(d.Stolen)))
	for _, theft := range d.Stolen {
		b = binary.AppendUvarint(append(b, theft.Key[:]...), theft.From)
	}
	return entry.Sum(domain, codec.AppendBytes(b, d.Note))
}

// Sign adds a key's signature, in place of any earlier one by that key.
func (d *Dispute) Sign(key *sig.PrivateKey) {
	d.Signatures = slices.DeleteFunc(d.Signatures, func(s Signature) bool { return s.Key == key.Public() })
	d.Signatures = append(d.Signatures, Signature{key.Public(), key.Sign(d.Digest())})
}

// CheckUnsigned refuses a dispute that says nothing, contradicts itself, or passes a limit.
func (d *Dispute) CheckUnsigned() error {
	entries := slices.Concat(d.NotMine, d.Mine)
	switch {
	case len(entries)+len(d.Stolen) == 0:
		return errors.New("it names no entry and no key")
	case len(entries) > MaxEntries:
		return fmt.Errorf("it names %d entries, and the most is %d: name the key that signed them as stolen", len(entries), MaxEntries)
	case len(d.Stolen) > MaxKeys:
		return fmt.Errorf("it names %d stolen keys, and the most is %d", len(d.Stolen), MaxKeys)
	case len(d.Note) > MaxNoteBytes || !utf8.ValidString(d.Note):
		return fmt.Errorf("its note must be UTF-8 text of at most %d bytes", MaxNoteBytes)
	}
	if index, twice := repeated(entries, func(e Entry) uint64 { return e.Index }); twice {
		return fmt.Errorf("it names entry %d twice", index)
	}
	if key, twice := repeated(d.Stolen, func(t Theft) sig.PublicKey { return t.Key }); twice {
		return fmt.Errorf("it names the key %s as stolen twice", key)
	}
	return nil
}

// Check is CheckUnsigned, and also refuses a dispute that has no signature, or one that does not hold.
func (d *Dispute) Check() error {
	if err := d.CheckUnsigned(); err != nil {
		return err
	}
	if len(d.Signatures) == 0 || len(d.Signatures) > entry.MaxSignatures {
		return fmt.Errorf("it has %d signatures, and needs from 1 to %d", len(d.Signatures), entry.MaxSignatures)
	}
	if key, twice := repeated(d.Signatures, func(s Signature) sig.PublicKey { return s.Key }); twice {
		return fmt.Errorf("it has two signatures by %s", key)
	}
	digest := d.Digest()
	for _, s := range d.Signatures {
		if !sig.Verify(s.Key, digest, s.Value) {
			return fmt.Errorf("the signature by %s does not hold, so the file was altered", s.Key)
		}
	}
	return nil
}

func repeated[T any, K comparable](list []T, keyOf func(T) K) (key K, twice bool) {
	seen := map[K]bool{}
	for _, item := range list {
		if key = keyOf(item); seen[key] {
			return key, true
		}
		seen[key] = true
	}
	return key, false
}

// Marshal returns the file.
func (d *Dispute) Marshal() []byte {
	file, _ := json.MarshalIndent(d, "", "  ") // every field encodes
	return append(file, '\n')
}

// Parse reads a file, and checks it as Check does. Whether its signers speak for its holder only the log can tell.
func Parse(file []byte) (*Dispute, error) {
	d := new(Dispute)
	err := codec.VersionedJSON(file, format, d)
	if err == nil {
		err = d.Check()
	}
	if err != nil {
		return nil, fmt.Errorf("not a good dispute: %w", err)
	}
	return d, nil
}
