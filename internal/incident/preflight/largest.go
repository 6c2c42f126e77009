package preflight

import (
	"crypto/ed25519"
	"encoding/base64"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// No log is expected to pass 2^depth entries.
const (
	depth   = 34
	longest = 1<<depth - 1
)

// A filler stands in for hashes and signatures. Like them, it does not deflate.
type filler struct{ *rand.ChaCha8 }

func newFiller(seed byte) filler { return filler{rand.NewChaCha8([32]byte{seed})} }

func (f filler) bytes(n int) []byte {
	b := make([]byte, n)
	_, _ = f.Read(b) // it never fails
	return b
}

func (f filler) tree() checkpoint.Tree {
	return checkpoint.Tree{Size: longest, Root: checkpoint.Hash(f.bytes(len(checkpoint.Hash{})))}
}

func (f filler) signature() (s [ed25519.SignatureSize]byte) {
	copy(s[:], f.bytes(len(s)))
	return s
}

func (f filler) prefix() trust.Prefix {
	p := trust.Prefix{Tree: f.tree()}
	for range depth {
		p.Proof = append(p.Proof, f.tree().Root)
	}
	return p
}

// note has a line for the log and for each cosigner.
func (f filler) note(registry string, cosigners []trust.Cosigner) *checkpoint.Signed {
	note := &checkpoint.Signed{Checkpoint: checkpoint.Checkpoint{Origin: registry, Tree: f.tree()}}
	for _, c := range append(slices.Clone(cosigners), trust.Cosigner{Name: registry}) {
		note.Signatures = append(note.Signatures, checkpoint.Signature{Name: c.Name, Data: f.bytes(8 + ed25519.SignatureSize)})
	}
	return note
}

func approvalsOfAll(closing *trust.Config) (all trust.Approvals) {
	f := newFiller(0)
	for _, t := range closing.Trustees {
		all.Add(trust.Approval{Key: t.Key, Signature: f.signature()})
	}
	return all
}

// largestRecord is signed by every trustee, and answered by every cosigner of the closing epoch. Whoever
// has the log key can leave each of those on a branch of its own, which a recovery then lists.
func largestRecord(closing *trust.Config, p *board.Proposal) *trust.Record {
	f, fence := newFiller(1), p.Fence()
	fence.Signatures = approvalsOfAll(closing)
	r := &trust.Record{
		V2: true, Registry: p.Registry, Epoch: p.Epoch + 1, Kind: p.Kind, Previous: p.Record, Head: f.tree(), Config: p.Config,
		Fence: fence, Escrow: f.note(p.Registry, closing.Mirrors.Members), Signatures: fence.Signatures,
	}
	for _, c := range closing.Cosigners() {
		r.Answers = append(r.Answers, trust.Answer{Cosigner: c.Name, Tree: f.tree(), LogSignature: f.signature(), Signature: f.signature()})
	}
	if p.Kind == trust.Recovery {
		r.Pool, r.Operators, r.Ruling = p.Pool, p.Operators, largestRuling(p.Ruling)
		r.StateRoot, r.QuarantineRoot, r.VerdictIndex = p.Record, p.Record, p.Record
		for _, a := range r.Answers {
			r.Abandoned = append(r.Abandoned, a.Tree)
		}
	}
	return r
}

func largestRuling(d ruling.Draft) (r rules.Ruling) {
	f := newFiller(2)
	void := func(index uint64) { r.Void = append(r.Void, rules.Void{Index: index, ID: trust.Hash(f.tree().Root)}) }
	for _, t := range d.Stolen {
		r.Stolen = append(r.Stolen, rules.Theft{Key: t.Key, From: longest, Except: slices.Concat(t.Except, t.Genuine)})
		for _, index := range t.Disowned {
			void(index)
		}
	}
	for _, v := range d.Void {
		void(*v.Index)
	}
	kept := d.Keep
	if d.VoidIrregular != nil {
		kept = slices.Concat(kept, d.VoidIrregular.Except)
	}
	kept = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(kept))), func(index uint64) bool { return index >= longest })
	r.VoidIrregular = &rules.Stretch{End: longest, Except: kept}
	return r
}

// largestDraft adds the proofs and the briefing that travel with a record. An order on members' keys travels only if it fits.
func largestDraft(closing *trust.Config, p *board.Proposal) *trust.Record {
	f, r := newFiller(3), largestRecord(closing, p)
	r.Cosigned = f.note(p.Registry, closing.Cosigners())
	for _, a := range r.Answers {
		r.Branches = append(r.Branches, trust.Branch{Tree: a.Tree, AtHead: f.prefix(), Next: f.prefix()})
	}
	if p.Kind == trust.Recovery {
		r.Briefing = base64.StdEncoding.AppendEncode(nil, f.bytes(ceremony.MaxBriefed))
	}
	return r
}
