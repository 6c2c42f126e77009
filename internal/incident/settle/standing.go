package settle

import (
	"cmp"
	"errors"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// A Standing is a head, or a refusal, with the copies that it rests on.
type Standing struct {
	Copies *provenlog.Copies
	// Head is nil if the copies prove nothing. Beside a Refusal it is only the
	// best that they do prove.
	Head    *head.Head
	Basis   findings.Basis
	Refusal *findings.Refusal
	// IsCut says that the head is at the Search's CutAt. If the answers settle that very head, the cut agrees only to other losses.
	IsCut bool
	// IsLastSaved says that the head is the newest fully cosigned checkpoint, and not the witnesses' last, which may be a round further.
	IsLastSaved bool

	// Heard is what the cosigners of the newest epoch said.
	Heard cosigners.Heard
	// retained gives the witnesses' checkpoints, which only cuts need.
	retained retainedFunc
	// pinned is the record that names the head, or nil.
	pinned *trust.Record
	// atRisk, if the head is a cut that leaves out answers, is where it may lose saved entries.
	atRisk *stitch.Span
}

// Proven returns the head's tree, or nil if there is no head.
func (s *Standing) Proven() *stitch.Tree {
	if s.Head == nil {
		return nil
	}
	return s.Head.Tree
}

// HasHistory reports whether there is one history to replay. With too many liars there are two.
func (s *Standing) HasHistory() bool {
	conflicting := s.Refusal != nil && s.Refusal.Cause == findings.TooManyLiars
	return s.Head != nil && s.Head.Tree.Size() > 0 && !conflicting
}

// Tree returns the head's size and root.
func (s *Standing) Tree() checkpoint.Tree {
	return checkpoint.Tree{Size: s.Head.Tree.Size(), Root: s.Head.Tree.Root()}
}

// SavedPrefix is how many of the head's entries a quorum of mirrors is shown to have taken. One mirror, or none,
// may have the rest. Unlike Head.Saved it counts earlier epochs' checkpoints, since the newest may never have opened.
func (s *Standing) SavedPrefix(chain *trust.Chain) uint64 {
	saved := s.Head.Saved
	if saved > 0 {
		return saved
	}
	for _, e := range chain.Epochs() {
		for _, c := range cosignedIn(e, s.Copies.Notes...) {
			if c.Full && c.Note.Size > saved && s.Head.Tree.Contains(c.Note.Size, c.Note.Root) {
				saved = c.Note.Size
			}
		}
	}
	return saved
}

// Note records the head, and how each cosigner's answer bears on it.
func (s *Standing) Note(f *findings.Findings, e *trust.Epoch) {
	f.Witnesses.Silent = map[string]string{}
	for _, c := range e.Config.Cosigners() {
		if _, answered := s.Heard.Last[c.Name]; !answered {
			f.Witnesses.Silent[c.Name] = cmp.Or(s.Heard.Silent[c.Name], errors.New("it did not answer")).Error()
		}
	}
	if s.Head == nil {
		return
	}
	f.Head = s.Tree()
	f.Saved = s.Head.Saved
	f.InDoubt = s.Head.InDoubt
	f.Unproven = s.Head.Unproven
	f.AtRisk = s.atRisk
	f.Witnesses.Within = s.Head.Within
	f.Witnesses.Outside = s.Head.Outside
}

// Prove gives a record with this head the proofs that trustees and the certificate need.
// It keeps those that the record came with, which the sources here may lack.
func (s *Standing) Prove(fenced *trust.Epoch, record *trust.Record) {
	others := slices.DeleteFunc(slices.Clone(record.Branches), func(b trust.Branch) bool {
		return slices.ContainsFunc(s.Head.Branches, func(own trust.Branch) bool { return own.Tree == b.Tree })
	})
	record.Branches = slices.Concat(s.Head.Branches, others)
	note := s.Head.Note
	for _, c := range cosignedIn(fenced, record.Cosigned) {
		if (note == nil || c.Note.Size > note.Size) && s.Head.Tree.Contains(c.Note.Size, c.Note.Root) {
			note = c.Note
		}
	}
	record.Cosigned = nil
	record.Proofs = fenced.ProveHead(record, s.Head.Tree)
	// A note is long, and the answers alone usually do. After a cut, it may be all that shows a lost floor.
	if weight, err := fenced.WeighHead(record, record.Proofs); note != nil && (err != nil || note.Size > weight.Witnessed) {
		record.Cosigned = note
		record.Proofs = fenced.ProveHead(record, s.Head.Tree)
	}
}
