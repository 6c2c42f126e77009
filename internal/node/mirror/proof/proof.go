// Package proof decides which cosigned checkpoints a mirror keeps, and how far
// they let it go. It has no disk, socket or clock, and checks no signature.
//
// A mirror cosigns only a tree that a quorum of witnesses voted for, or cosigned.
// A size proves nothing, so a checkpoint counts only once the mirror's log holds
// it. Until then it waits in memory, and displaces nothing.
package proof

import "meridian.example/cadastre/checkpoint"

// A Note is a checkpoint that a quorum of witnesses cosigned.
type Note struct {
	*checkpoint.Signed
	// Full says that a quorum of mirrors did too.
	Full bool
}

// Notes are a mirror's proofs in one epoch.
type Notes struct {
	// Witnessed is the newest note kept, and Full the newest that is Full.
	// Until there is one, Witnessed is the epoch's head, and Full is the head
	// of the latest recovery, or the empty tree.
	Witnessed, Full checkpoint.Tree

	// The longest note of each kind that is yet to be found in the log.
	nextFull, nextWitnessed Note

	voted  []checkpoint.Tree // the latest that were shown with a quorum of witnesses, oldest first
	spared uint64            // the end of the entries that were taken without their documents
}

// New returns the proofs of a mirror that has been shown none since a recovery's head.
func New(head checkpoint.Tree) Notes { return Notes{Witnessed: head, Full: head} }

// Upkeep moves on to an upkeep's head. That needs only the witnesses' answers, so
// it may end in rounds that no mirror cosigned, and Full stays where it is.
func (p *Notes) Upkeep(head checkpoint.Tree) {
	p.Witnessed, p.voted, p.spared = head, nil, 0
}

// Show keeps a note if the log holds it, and otherwise lets it wait for its entries.
// keep makes a note durable, and is called only for news.
func (p *Notes) Show(n Note, holds func(checkpoint.Tree) bool, keep func(Note) error) error {
	newest, next := p.Witnessed, &p.nextWitnessed
	if n.Full {
		newest, next = p.Full, &p.nextFull
	}
	if n.Size <= newest.Size {
		return nil
	}
	p.Vote(n.Tree)
	if !holds(n.Tree) {
		if next.Signed == nil || n.Size > next.Size {
			*next = n
		}
		return nil
	}
	if err := keep(n); err != nil {
		return err
	}
	if n.Full {
		p.Full = n.Tree
	}
	if n.Size > p.Witnessed.Size {
		p.Witnessed = n.Tree
	}
	return nil
}

// Review shows the waiting notes again, once the log has grown.
func (p *Notes) Review(holds func(checkpoint.Tree) bool, keep func(Note) error) error {
	for _, n := range []Note{p.nextFull, p.nextWitnessed} {
		if n.Signed == nil {
			continue
		}
		if err := p.Show(n, holds, keep); err != nil {
			return err
		}
	}
	return nil
}
