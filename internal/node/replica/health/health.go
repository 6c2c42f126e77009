// Package health says, from what a replica has observed, whether it takes writes, whether its peers
// may take its word, and whom it should ask for news.
//
// It has no clock, disk or socket. Every report of a replica's health comes from [Judge].
package health

import (
	"cmp"
	"fmt"
	"time"

	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/witness/cosign"
)

const (
	// QuietAfter is longer than a working registry goes between checkpoints.
	QuietAfter = lead.RefreshAfter + lead.StaleAfter
	// StaleAfter is how long a replica goes without news from a leader before it asks its peers.
	StaleAfter = 2 * lead.RefreshAfter
)

// Facts are what a replica has observed.
type Facts struct {
	// Quiet and Unrenewed are those of its Pulse.
	Quiet, Unrenewed time.Duration
	// Leaderless is how long it has known no leader, or Never if it has met none.
	Leaderless time.Duration
	// Serving means that it answers reads. Unsure means that no quorum of witnesses has said yet that it is current.
	Serving, Unsure bool
	// Unwritable is why the epoch's record allows no change, and Refusal is the leader's last word on why it takes none.
	Unwritable, Refusal error
	// Fenced means that it has seen the trustees' order that closes its epoch.
	Fenced bool
}

// A Verdict is what follows from Facts.
type Verdict struct {
	// Refused is why every change would be refused, on the word of whoever decides that, or nil.
	Refused error
	// Stalled means that a change would be refused, or might be left in doubt.
	Stalled bool
	// Vouches means that a starting peer may take this replica's checkpoint for the newest.
	Vouches bool
	// CatchesUp means that no leader brings checkpoints, so peers and mirrors are asked.
	CatchesUp bool
	// SeeksFence and SeeksRecord have the cosigners asked for the trustees' statements.
	SeeksFence, SeeksRecord bool
}

// ErrFenced is the refusal in a closed epoch.
var ErrFenced = fmt.Errorf("writes have stopped until the next epoch opens: %w", cosign.ErrFenced)

// Judge draws the conclusions.
func Judge(f Facts) Verdict {
	refused := cmp.Or(f.Unwritable, f.Refusal)
	if refused == nil && f.Fenced {
		refused = ErrFenced
	}
	quiet, stale := f.Quiet >= QuietAfter, f.Quiet >= StaleAfter
	return Verdict{
		Refused: refused,
		// A checkpoint that no leader brought, as from the disk or the cosigners, does not show that more are coming.
		Stalled: refused != nil || quiet || f.Leaderless >= QuietAfter,
		// One that is cut off may be behind cosigners that the peer can reach.
		Vouches:   f.Serving && !f.Unsure && !f.Fenced && !quiet,
		CatchesUp: stale,
		// The intruder may lead. Only a quorum's later time shows that no quorum has taken a fence.
		SeeksFence:  !f.Fenced && f.Unrenewed >= QuietAfter,
		SeeksRecord: f.Fenced || stale,
	}
}
