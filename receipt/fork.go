package receipt

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/trust"
)

const (
	forkKind   = "cadastre fork "
	forkFormat = forkKind + "1"
)

// A Fork is a client's evidence that two fully cosigned checkpoints are
// different histories.
type Fork struct {
	// Replica is where the client met it. Nothing proves that.
	Replica string `json:"replica"`
	// Records are those of epochs 2 to the newer checkpoint's.
	Records []*trust.Record    `json:"records"`
	Older   *checkpoint.Signed `json:"older"`
	Newer   *checkpoint.Signed `json:"newer"`
	// Prefix is needed only if Newer is the longer.
	Prefix *Prefix `json:"prefix,omitempty"`
}

// A Prefix proves what root a fork's newer checkpoint had at the older one's size.
type Prefix struct {
	Root  checkpoint.Hash   `json:"root"`
	Proof []checkpoint.Hash `json:"proof"`
}

type forkFile struct {
	Format string `json:"format"`
	Fork
}

// Marshal returns f as a file.
func (f *Fork) Marshal() []byte {
	file, err := json.MarshalIndent(forkFile{forkFormat, *f}, "", "  ")
	if err != nil {
		panic(err) // notes, hashes and records always encode
	}
	return append(file, '\n')
}

// IsFork reports whether file claims to be the evidence of a fork, of any version.
func IsFork(file []byte) bool { return strings.HasPrefix(codec.FormatOf(file), forkKind) }

// ParseFork reads what Fork.Marshal writes, and checks no proof.
func ParseFork(file []byte) (*Fork, error) {
	var f forkFile
	if err := codec.VersionedJSON(file, forkFormat, &f); err != nil {
		return nil, fmt.Errorf("reading the evidence of a fork: %w", err)
	}
	if f.Older == nil || f.Newer == nil || slices.Contains(f.Records, nil) {
		return nil, errors.New("malformed evidence of a fork: a checkpoint or a record is missing")
	}
	return &f.Fork, nil
}

// ProvenFork is what the evidence of a fork was found to prove.
type ProvenFork struct {
	Kind     string            `json:"kind"`
	Registry string            `json:"registry"`
	Older    checkpoint.Number `json:"older"`
	Newer    checkpoint.Number `json:"newer"`
	// Liars cosigned both. It is empty across epochs, where an honest cosigner
	// leaves its branch on the trustees' word.
	Liars []string `json:"liars"`
}

// Verify checks f against the chain from a trust file.
func (f *Fork) Verify(chain *trust.Chain) (*ProvenFork, error) {
	chain, err := chain.Extend(f.Records...)
	if err != nil {
		return nil, fmt.Errorf("the epoch records do not follow from the trust file: %w", err)
	}
	older, err := chain.Verify(f.Older)
	if err != nil {
		return nil, fmt.Errorf("the older checkpoint: %w", err)
	}
	newer, err := chain.Verify(f.Newer)
	if err != nil {
		return nil, fmt.Errorf("the newer checkpoint: %w", err)
	}
	if err := f.conflict(chain, older, newer); err != nil {
		return nil, fmt.Errorf("no fork is proven between %s and %s: %w", older.Number, newer.Number, err)
	}
	p := &ProvenFork{Kind: "fork", Registry: chain.Name(), Older: older.Number, Newer: newer.Number, Liars: []string{}}
	for _, name := range slices.Concat(older.Witnesses, older.Mirrors) {
		if older.Number.Epoch == newer.Number.Epoch && (slices.Contains(newer.Witnesses, name) || slices.Contains(newer.Mirrors, name)) {
			p.Liars = append(p.Liars, name)
		}
	}
	slices.Sort(p.Liars)
	return p, nil
}

func (f *Fork) conflict(chain *trust.Chain, older, newer *trust.Verified) error {
	if newer.Number.Less(older.Number) {
		return errors.New("they are in the wrong order")
	}
	if chain.GaveUpBetween(older.Number.Epoch, newer.Number.Epoch) {
		return errors.New("a recovery between them openly gave entries up")
	}
	then := newer.Tree
	if then.Size > older.Tree.Size {
		if f.Prefix == nil {
			return errors.New("nothing shows what the longer one holds")
		}
		then = checkpoint.Tree{Size: older.Tree.Size, Root: f.Prefix.Root}
		if err := newer.Tree.Extends(then, f.Prefix.Proof); err != nil {
			return err
		}
	}
	if then == older.Tree {
		return errors.New("they are one history")
	}
	return nil
}

// Describe says in plain words what was proven.
func (p *ProvenFork) Describe() string {
	text := fmt.Sprintf("Proven: %s has FORKED. Checkpoints %s and %s are both fully cosigned, and are different histories.\n",
		p.Registry, p.Older, p.Newer)
	if len(p.Liars) == 0 {
		return text + "An epoch's record left a saved checkpoint out without saying so. Its fence answers show who hid it.\n"
	}
	return text + fmt.Sprintf("These %d cosigned both, so each has lied or lost its disk: %s.\n", len(p.Liars), strings.Join(p.Liars, ", "))
}
