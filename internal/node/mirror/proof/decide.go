package proof

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
)

// maxVoted is how many trees' votes are remembered. A sender whose votes were pushed out sends them again.
const maxVoted = 16

// A Need is what a mirror must be shown before it goes on.
type Need int

// The needs.
const (
	Nothing Need = iota
	// Votes are those of a quorum of witnesses, for the very tree that is in question.
	Votes
	// Saved is a fully cosigned checkpoint that holds the entries which came without their documents.
	Saved
)

// Vote notes that a quorum of witnesses voted for t, or cosigned it. That is kept in memory
// only: a mirror that forgets it has promised nothing, and asks again.
func (p *Notes) Vote(t checkpoint.Tree) {
	if !slices.Contains(p.voted, t) {
		p.voted = append(p.voted[max(0, len(p.voted)+1-maxVoted):], t)
	}
}

// Voted reports whether a mirror whose last tree is last needs no votes for t. Its last tree is
// one that it cosigned on votes, or the head in the epoch's record.
func (p *Notes) Voted(last, t checkpoint.Tree) bool {
	return t == last || slices.Contains(p.voted, t)
}

// ToCosign returns what a mirror that cosigned last needs before it cosigns next. Its log must
// hold next, which extends last.
func (p *Notes) ToCosign(last, next checkpoint.Tree) Need {
	switch {
	case p.spared > p.Full.Size: // The note that excused those documents was of another branch, or is not reached yet.
		return Saved
	case !p.Voted(last, next):
		return Votes
	}
	return Nothing
}

// ToReplace returns what a mirror needs before it cuts entries that it has not cosigned, for those of rival.
//
// Trees that have a quorum's votes lie on one chain. So what differs from such a rival can never be saved.
// Without votes, either round may still be, and the mirror may have the only copy of the one that it holds.
// But the rival needs a copy before its votes too. So it is enough that the log key has named it, which a leader does once
// the witnesses have shut the other round out. A thief gains nothing: what the mirror has not cosigned, no head needs from it.
func (p *Notes) ToReplace(last, rival checkpoint.Tree, named bool) Need {
	if !named && !p.Voted(last, rival) {
		return Votes
	}
	return Nothing
}

// Spare reports whether the entry at index may come without its documents, since a fully cosigned
// note claims it: a holder may have erased them since. The log must hold such a note before the next cosignature.
func (p *Notes) Spare(index uint64) bool {
	if index >= p.Claimed() {
		return false
	}
	p.spared = max(p.spared, index+1)
	return true
}

// Claimed returns the size of the longest Full note, whether or not the log holds it yet.
func (p *Notes) Claimed() uint64 {
	if p.nextFull.Signed == nil {
		return p.Full.Size
	}
	return max(p.Full.Size, p.nextFull.Size)
}

// Cut notes that the log now ends at size.
func (p *Notes) Cut(size uint64) { p.spared = min(p.spared, size) }
