package lead

import "time"

// A round is lost when it was committed, and replicas have gone on from disks
// that lack it. Its requests may still be in the network, and a cosigner that
// signs it never signs a rival. These rules keep a quorum on one branch.

// TermLeap exceeds any run of elections that unreachable replicas could have held.
// A replica that joins without hearing enough others adds a multiple of it to the term.
const TermLeap = 1 << 20

// Leapt reports whether the leader of a later term may lack what that of an earlier one committed.
func Leapt(earlier, later uint64) bool { return later > earlier+TermLeap/2 }

// A Moment is a Raft term, and how many starts of replicas this one had heard of.
type Moment struct{ Term, Starts uint64 }

// MayHideLeap reports whether the term can have leapt between m and a later
// moment. Two groups can leap to nearly the same term, so the terms alone do not tell.
func (m Moment) MayHideLeap(later Moment) bool {
	return later.Starts != m.Starts || Leapt(m.Term, later.Term)
}

// An Outlook is what a new leader must assume about rounds that it lacks. It never changes.
type Outlook struct {
	// Certain is the size that must be saved before the leader knows that no
	// earlier leader's round can still come to light. Until then it blames no change.
	Certain uint64
	// Wary means that the term may have leapt since a round was last saved here, so a
	// lost one may still be on its way to the cosigners.
	Wary bool
}

// NewOutlook is for a leader that inherits a log of some size, and last saw a round saved that was opened in savedIn.
func NewOutlook(size uint64, savedIn, now Moment) Outlook {
	if !Leapt(0, now.Term) {
		return Outlook{}
	}
	return Outlook{Certain: size + 1, Wary: savedIn.MayHideLeap(now)}
}

// OwesRound reports whether the leader must seal a round even with no change, to shut out a lost one.
func (o Outlook) OwesRound(sealed uint64) bool { return sealed < o.Certain }

// Racing reports whether the leader's next round may have a lost one for a rival.
func (o Outlook) Racing(saved uint64) bool { return o.Wary && saved < o.Certain }

// lostRoundPatience is how long a leader that could go on waits for a copy of a lost round.
const lostRoundPatience = 5 * time.Second

// AwaitsLostRound reports whether to keep looking for a round that a few cosigners
// have signed. Going on without it strands them until the next epoch.
func AwaitsLostRound(now time.Duration) bool { return now <= lostRoundPatience }
