package client

import (
	"fmt"
	"log/slog"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// A Notice tells the user of a recovery that the client has followed.
type Notice struct {
	Record *trust.Record
	// Forgotten is the client's last checkpoint before the recovery, if that
	// could not be shown to be part of the recovered history.
	Forgotten *checkpoint.Number
}

func (n Notice) String() string {
	var s strings.Builder
	fmt.Fprintf(&s, "The trustees recovered the registry at entry %d, and opened epoch %d. Changes proven unauthorized were set aside.",
		n.Record.Head.Size, n.Record.Epoch)
	for _, hole := range n.Record.Lost {
		fmt.Fprintf(&s, " Entries %d to %d were in no copy, and were given up.", hole.First, hole.End-1)
	}
	for _, branch := range n.Record.Abandoned {
		fmt.Fprintf(&s, " A branch of %d entries (root %s) was given up.", branch.Size, branch.Root)
	}
	if n.Forgotten != nil {
		fmt.Fprintf(&s, " Checkpoint %s, which this client had seen, is not proven to have been kept.", n.Forgotten)
	}
	if n.Record.GivesUp() {
		s.WriteString(" Check that your recent changes are still there.")
	}
	return s.String()
}

func logNotice(n Notice) {
	if n.Record.GivesUp() {
		slog.Warn(n.String())
	}
}

// announce reports the recoveries between base and h. A newcomer, who has no
// earlier answers to revise, hears only of those that gave something up.
func (k *headKeeper) announce(base, h *Head, kept bool) {
	var after uint64
	if base != nil {
		after = base.Number.Epoch
	}
	for _, record := range h.chain.Records(after) {
		if record.Kind != trust.Recovery || record.Epoch > h.Number.Epoch || base == nil && !record.GivesUp() {
			continue
		}
		notice := Notice{Record: record}
		if !kept && record.GivesUp() {
			notice.Forgotten = &base.Number
		}
		k.notify(notice)
	}
}
