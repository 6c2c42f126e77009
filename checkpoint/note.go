package checkpoint

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits on a note that is read.
const (
	MaxSignatures = 4096
	MaxNoteBytes  = 2 << 20
)

const signaturePrefix = "— "

// A Signature is one signature line of a note.
type Signature struct {
	Name string
	ID   uint32
	Data []byte // what follows the key ID
}

// Line returns the signature line, with its newline.
func (s Signature) Line() []byte { return s.appendLine(nil) }

func (s Signature) appendLine(b []byte) []byte {
	b = append(append(append(b, signaturePrefix...), s.Name...), ' ')
	b = base64.StdEncoding.AppendEncode(b, append(binary.BigEndian.AppendUint32(nil, s.ID), s.Data...))
	return append(b, '\n')
}

// Signed is a checkpoint with signatures, none of which has been checked.
// In JSON it is the note as one string.
type Signed struct {
	Checkpoint
	Signatures []Signature
}

// Bytes returns the signed note.
func (s *Signed) Bytes() []byte {
	b := append(s.Text(), '\n')
	for _, line := range s.Signatures {
		b = line.appendLine(b)
	}
	return b
}

// With returns a copy of s with more signatures. Each replaces any that s has
// from the same key.
func (s *Signed) With(more ...Signature) *Signed {
	replaced := make(map[KeyRef]bool, len(more))
	for _, line := range more {
		replaced[line.Ref()] = true
	}
	kept := slices.DeleteFunc(slices.Clone(s.Signatures), func(line Signature) bool { return replaced[line.Ref()] })
	return &Signed{s.Checkpoint, append(kept, more...)}
}

// CheckDistinct refuses a note that has two lines from one key, which tlog-checkpoint forbids.
// Parse lets them pass, so that a repeated line cannot hide a stored note from an audit.
func (s *Signed) CheckDistinct() error {
	seen := make(map[KeyRef]bool, len(s.Signatures))
	for _, line := range s.Signatures {
		if seen[line.Ref()] {
			return fmt.Errorf("it has two signature lines from one key of %.80q", line.Name)
		}
		seen[line.Ref()] = true
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (s *Signed) MarshalText() ([]byte, error) { return s.Bytes(), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signed) UnmarshalText(note []byte) error {
	parsed, err := Parse(note)
	if err == nil {
		*s = *parsed
	}
	return err
}

// Parse reads a signed note. It checks the form only, and no signature.
func Parse(note []byte) (*Signed, error) {
	s, err := parseNote(note)
	if err != nil {
		return nil, fmt.Errorf("malformed checkpoint: %w", err)
	}
	return s, nil
}

func parseNote(note []byte) (*Signed, error) {
	if len(note) > MaxNoteBytes {
		return nil, fmt.Errorf("%d bytes, over the limit of %d", len(note), MaxNoteBytes)
	}
	if !utf8.Valid(note) || bytes.ContainsFunc(note, func(r rune) bool { return r < ' ' && r != '\n' }) {
		return nil, errors.New("it must be UTF-8 with no control character, not even a carriage return")
	}
	split := bytes.LastIndex(note, []byte("\n\n"))
	if split < 0 {
		return nil, errors.New("no blank line before the signatures")
	}
	c, err := parseText(string(note[:split+1]))
	if err != nil {
		return nil, err
	}
	signatures, err := ParseSignatures(note[split+2:])
	if err != nil {
		return nil, err
	}
	return &Signed{c, signatures}, nil
}

// ParseSignatures reads one or more signature lines, such as a witness's reply.
func ParseSignatures(lines []byte) ([]Signature, error) {
	var all []Signature
	for line := range strings.Lines(string(lines)) {
		if len(all) == MaxSignatures {
			return nil, fmt.Errorf("more than %d signatures", MaxSignatures)
		}
		rest, dash := strings.CutPrefix(line, signaturePrefix)
		rest, newline := strings.CutSuffix(rest, "\n")
		name, encoded, _ := strings.Cut(rest, " ")
		data, err := base64.StdEncoding.Strict().DecodeString(encoded)
		if !dash || !newline || !ValidName(name) || err != nil || len(data) < 5 {
			return nil, fmt.Errorf("%.60q is not a signature line", line)
		}
		all = append(all, Signature{name, binary.BigEndian.Uint32(data), data[4:]})
	}
	if len(all) == 0 {
		return nil, errors.New("no signature")
	}
	return all, nil
}

// ValidName reports whether a note's key may have this name.
func ValidName(name string) bool {
	return name != "" && utf8.ValidString(name) &&
		!strings.ContainsFunc(name, func(r rune) bool { return r == '+' || r < ' ' || unicode.IsSpace(r) })
}
