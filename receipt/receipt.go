// Package receipt reads, writes and checks proofs that need no network: that a
// change was saved, and that a lookup's answer was the registry's at one
// checkpoint. It does no I/O and reads no clock.
//
// Both are c2sp.org/tlog-proof files. That format proves one log entry against
// a cosigned checkpoint, and leaves the entry itself to an "extra" line. Ours
// is JSON, holding the entry and the epoch records that lead from the founding
// to the checkpoint's keys. For a saved change the entry is the change, with
// its signers' own signatures. For an answer it is the checkpoint's seal, and
// the extra line adds the query and the state proof under the seal's root.
package receipt

import (
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A Receipt is an entry with all that proves it to a holder of the trust file.
type Receipt struct {
	Index      uint64
	Entry      []byte
	Proof      []checkpoint.Hash
	Checkpoint *checkpoint.Signed
	// Records are those of epochs 2 to the checkpoint's.
	Records []*trust.Record

	// Only an answer has these.
	Query      string
	StateProof []byte
}

// The kinds of receipt.
const (
	KindChange = "change"
	KindAnswer = "answer"
	KindEntry  = "entry" // any other log entry, such as part of the import
)

// Proven is what a receipt was found to prove.
type Proven struct {
	Kind       string            `json:"kind"`
	Registry   string            `json:"registry"`
	Checkpoint checkpoint.Number `json:"checkpoint"`
	Cosigned   time.Time         `json:"cosigned"`
	Witnesses  int               `json:"witnesses"`
	Mirrors    int               `json:"mirrors"`
	Index      uint64            `json:"index"`
	// LaterRecovery is the epoch of a recovery, known to the verifier, that came
	// after the entry was logged and so may have set it aside. It is 0 if none.
	LaterRecovery uint64 `json:"later_recovery,omitempty"`

	Change  *entry.Change   `json:"-"`
	ID      entry.ID        `json:"id,omitzero"`
	Says    string          `json:"says,omitempty"`
	Signers []sig.PublicKey `json:"signers,omitempty"`

	Query  string        `json:"query,omitempty"`
	Answer *state.Answer `json:"answer,omitempty"`
}

// Verify checks r against the chain from a trust file.
func (r *Receipt) Verify(chain *trust.Chain) (*Proven, error) {
	chain, err := chain.Extend(r.Records...)
	if err != nil {
		return nil, fmt.Errorf("the receipt's epoch records do not follow from the trust file: %w", err)
	}
	v, err := chain.Verify(r.Checkpoint)
	if err != nil {
		return nil, fmt.Errorf("the receipt's checkpoint: %w", err)
	}
	if err := v.Tree.Includes(r.Index, r.Entry, r.Proof); err != nil {
		return nil, fmt.Errorf("the receipt's entry: %w", err)
	}
	p := &Proven{
		Kind: KindEntry, Registry: chain.Name(), Checkpoint: v.Number, Cosigned: v.Time.UTC(),
		Witnesses: len(v.Witnesses), Mirrors: len(v.Mirrors), Index: r.Index,
	}
	for _, record := range chain.Records(1) {
		if record.Kind == trust.Recovery && (record.Epoch > v.Number.Epoch || r.Index < record.Head.Size) {
			p.LaterRecovery = record.Epoch
		}
	}
	switch {
	case r.Query != "":
		err = r.proveAnswer(v.Tree, p)
	case entry.TypeOf(r.Entry) == entry.TypeChange:
		err = r.proveChange(p)
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

func (r *Receipt) proveChange(p *Proven) error {
	change, err := entry.ParseChange(r.Entry)
	if err != nil {
		return fmt.Errorf("entry %d is in the log, but changes nothing: %w", r.Index, err)
	}
	p.Kind, p.Change, p.ID, p.Says = KindChange, change, change.ID(), change.Op.String()
	p.Signers = signers.Of(change)
	if len(p.Signers) == 0 {
		return fmt.Errorf("entry %d is in the log, but no signature on it is good", r.Index)
	}
	return nil
}

func (r *Receipt) proveAnswer(tree checkpoint.Tree, p *Proven) error {
	root, err := StateRoot(tree, r.Entry, r.Proof)
	if err != nil {
		return err
	}
	query, err := state.ParseQuery(r.Query)
	if err != nil {
		return fmt.Errorf("the receipt's query: %w", err)
	}
	if p.Answer, err = state.Verify(root, query, r.StateProof); err != nil {
		return fmt.Errorf("the answer to %s: %w", query, err)
	}
	p.Kind, p.Query = KindAnswer, query.String()
	return nil
}

// StateRoot returns the root in seal, once proof shows that seal is the last
// entry of tree. An earlier seal would pass off an old state as this tree's.
func StateRoot(tree checkpoint.Tree, seal []byte, proof []checkpoint.Hash) (entry.Hash, error) {
	root, ok := entry.ParseSeal(seal)
	if !ok || tree.Size == 0 {
		return root, errors.New("the entry offered as the checkpoint's seal is not a seal")
	}
	if err := tree.Includes(tree.Size-1, seal, proof); err != nil {
		return root, fmt.Errorf("the seal is not the checkpoint's last entry: %w", err)
	}
	return root, nil
}

// Describe says in plain words what was proven, and what was not.
func (p *Proven) Describe() string {
	at := fmt.Sprintf("checkpoint %s of %s, which %d witnesses and %d mirrors cosigned (as of %s)",
		p.Checkpoint, p.Registry, p.Witnesses, p.Mirrors, p.Cosigned.Format(time.RFC3339))
	var text string
	switch p.Kind {
	case KindAnswer:
		text = fmt.Sprintf("Proven: this was the whole answer to %q at %s.\n", p.Query, at) +
			"Not proven: that it is still the answer, or that every change behind it was authorized.\n"
	case KindChange:
		text = fmt.Sprintf("Proven: change %s is entry %d of %s.\nIt says: %s\n", p.ID, p.Index, at, p.Says)
		for _, key := range p.Signers {
			text += fmt.Sprintf("Signed by %s\n", key)
		}
		text += "Not proven: that those keys had the authority. Only an audit shows that.\n"
	default:
		text = fmt.Sprintf("Proven: these bytes are entry %d of %s.\n", p.Index, at)
	}
	if p.LaterRecovery != 0 {
		text += fmt.Sprintf("The recovery that opened epoch %d came later. Its certificate says what it set aside.\n", p.LaterRecovery)
	}
	return text
}
