package commander

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/sig"
)

// progressEvery is how often a trustee's progress is worth a line, when nothing else has changed.
const progressEvery = 30 * time.Second

// A narrator tells the commander what changes in the mailbox.
type narrator struct {
	log  *progress.Log
	told *once
	// key is the commander's, which keyFlag gave when the session began.
	key     sig.PublicKey
	keyFlag string
	began   time.Time

	// last is what was last told, and toldAt when that was for each trustee.
	last   board.Status
	toldAt []time.Time
}

// begin notes the status of a new call, which the command shows whole.
func (n *narrator) begin(s *board.Status) {
	n.last, n.toldAt = *s, slices.Repeat([]time.Time{time.Now()}, len(s.Trustees))
}

func (n *narrator) tell(s *board.Status) {
	wasReady := n.last.LacksReady() == 0
	for i, t := range s.Trustees {
		before := n.last.Trustees[i]
		progressed := before
		progressed.Detail = t.Detail
		if t != progressed || t != before && time.Since(n.toldAt[i]) > progressEvery {
			n.log.Printf("%s: %s", t.Name, t)
			n.last.Trustees[i], n.toldAt[i] = t, time.Now()
		}
	}
	if s.AwaitsFence() && !wasReady && s.LacksReady() == 0 {
		n.log.Printf("A quorum is ready. Read the words aloud: %s", s.Words)
	}
}

// warnOfOthers says who else acts as a commander. letters are all but the session's own, and drafter marks those of earlier runs.
func (n *narrator) warnOfOthers(b *board.Board, letters []mailbox.Letter, drafter sig.PublicKey) {
	for _, l := range letters {
		if l.Role != mailbox.Commander {
			continue
		}
		var author sig.PublicKey
		posted := slices.IndexFunc(b.Calls, func(c board.PostedCall) bool { return c.From == l.From })
		if posted >= 0 {
			author = b.Calls[posted].Proposal.Drafter
		}
		switch isEarlierRuns := (author == drafter || len(l.Body) == 0) && l.Sent.Before(n.began); {
		case l.From == n.key && !isEarlierRuns:
			n.told.say(n.log, "overwritten", fmt.Sprintf("WARNING: SOMEONE ELSE is writing to the mailbox with your key, %s. Unless that is this command in another --dir, the key is stolen. "+
				"Tell the trustees to sign only the words that they hear from you. Then run this again with a trustee's key or another operator's as %s, or go on by files", n.key, n.keyFlag))
		case l.From != n.key && author != drafter && posted >= 0:
			n.told.say(n.log, l.From.String(), fmt.Sprintf("WARNING: the key %s has another proposal in the mailbox. The trustees must sign only the words that they hear from you", l.From))
		}
	}
}
