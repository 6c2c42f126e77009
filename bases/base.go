// Package bases reads and writes bases: points of a log from which a replay can start.
//
// A base has a short description, whose digest the trustees vouch for (package trust). That lists pieces, which
// join to three streams: the state, the carry of all else that later verdicts depend on, and a count of
// entries for each holder. All is a pure function of the log and the records. docs/spec/bases.md is the specification.
package bases

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/trust"
)

// Stride is the spacing of the bases that every sitting makes on its way.
const Stride = 1 << 23

// MaxTextBytes limits a description. It is enough for 350 GB of pieces.
const MaxTextBytes = 8 << 20

const (
	headerStart = "cadastre base "
	header      = headerStart + "v1"
)

// ErrVersion is the error for a description of a later version, which a reader passes over.
var ErrVersion = errors.New("this release does not read that version of a base")

// A Base is the description of one.
type Base struct {
	// Registry is the registry's identity.
	Registry trust.Hash
	// Epoch is the last whose record it takes in. See [LastTakenIn].
	Epoch uint64
	Tree  checkpoint.Tree
	// Rules is the version that judged the entries since the last recovery before its end, or 0 if none of them has a verdict.
	Rules uint64

	StateRoot, CarryHash, CountRoot entry.Hash
	// Pieces are those of the state, then of the carry, then of the count.
	Pieces []Piece
}

// Text is the form whose digest names the base.
func (b *Base) Text() []byte {
	text := fmt.Appendf(nil, "%s\nregistry %s\nepoch %d\ntree %d %s\nrules %d\nstate %s\ncarry %s\ncount %s\n",
		header, b.Registry, b.Epoch, b.Tree.Size, b.Tree.Root, b.Rules, b.StateRoot, b.CarryHash, b.CountRoot)
	for _, p := range b.Pieces {
		text = fmt.Appendf(text, "piece %s %d %s\n", p.Kind, p.Length, p.Hash)
	}
	return text
}

// ID is how vouches and records name the base.
func (b *Base) ID() trust.BaseID {
	return trust.BaseID{Size: b.Tree.Size, Digest: sha256.Sum256(b.Text())}
}

// Parse reads what Text writes. The caller must compare the result's ID with one that it trusts.
func Parse(text []byte) (*Base, error) {
	b, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("reading a base's description: %w", err)
	}
	return b, nil
}

func parse(text []byte) (*Base, error) {
	if len(text) > MaxTextBytes {
		return nil, fmt.Errorf("it has %d bytes, over the limit of %d", len(text), MaxTextBytes)
	}
	text = bytes.ReplaceAll(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))
	first, rest, _ := strings.Cut(string(text), "\n")
	switch {
	case !strings.HasPrefix(first, headerStart):
		return nil, fmt.Errorf("it does not begin with %q", header)
	case first != header:
		return nil, fmt.Errorf("%w: %.40q", ErrVersion, first)
	}
	b := new(Base)
	for line := range strings.Lines(rest) {
		if err := b.read(strings.TrimSuffix(line, "\n")); err != nil {
			return nil, fmt.Errorf("line %.60q: %w", line, err)
		}
	}
	if !bytes.Equal(b.Text(), text) {
		return nil, errors.New("a line is missing, repeated, out of place or misspelt")
	}
	if b.Epoch == 0 || b.Tree.Size == 0 {
		return nil, errors.New("a base has at least one epoch and one entry")
	}
	return b, checkPieces(b.Pieces)
}

func (b *Base) read(line string) (err error) {
	keyword, value, _ := strings.Cut(line, " ")
	switch keyword {
	case "registry":
		b.Registry, err = entry.ParseHash(value)
	case "epoch":
		b.Epoch, err = checkpoint.ParseSize(value)
	case "tree":
		size, root, _ := strings.Cut(value, " ")
		if b.Tree.Size, err = checkpoint.ParseSize(size); err == nil {
			b.Tree.Root, err = checkpoint.ParseHash(root)
		}
	case "rules":
		b.Rules, err = checkpoint.ParseSize(value)
	case "state":
		b.StateRoot, err = entry.ParseHash(value)
	case "carry":
		b.CarryHash, err = entry.ParseHash(value)
	case "count":
		b.CountRoot, err = entry.ParseHash(value)
	case "piece":
		var p Piece
		p, err = parsePiece(value)
		b.Pieces = append(b.Pieces, p)
	default:
		err = errors.New("unknown keyword")
	}
	return err
}

// PiecesOf returns those of one stream, in order.
func (b *Base) PiecesOf(kind Kind) []Piece {
	return slices.DeleteFunc(slices.Clone(b.Pieces), func(p Piece) bool { return p.Kind != kind })
}
