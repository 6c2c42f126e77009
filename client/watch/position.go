package watch

import (
	"fmt"
	"strconv"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/trust"
)

// A Position is where a watch goes on from. An index alone is not enough: a
// recovery that gives up a branch puts other entries at that branch's indexes.
type Position struct {
	// Epoch is the newest that the watch knew of, or 0 if that is not known.
	Epoch uint64
	// Next is the first entry not yet reported.
	Next uint64
	// Holder is the id of the holder that was watched, or empty if that is not known.
	Holder string
}

func (p Position) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%d:%d:%s", p.Epoch, p.Next, p.Holder), ":")
}

// ParsePosition reads EPOCH:ENTRY:HOLDER, EPOCH:ENTRY, or ENTRY alone.
func ParsePosition(text string) (Position, error) {
	epochText, nextText, hasEpoch := strings.Cut(text, ":")
	if !hasEpoch {
		epochText, nextText = "0", text
	}
	nextText, holder, _ := strings.Cut(nextText, ":")
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
	next, nextErr := strconv.ParseUint(nextText, 10, 64)
	if epochErr != nil || nextErr != nil {
		return Position{}, fmt.Errorf("%.60q is not a position: write what the last watch printed, or an entry's index", text)
	}
	return Position{epoch, next, holder}, nil
}

// start returns the first entry of chain's history that a watch which stopped at
// p may not have seen.
func (p Position) start(chain *trust.Chain) uint64 {
	next := p.Next
	for _, record := range chain.Records(max(p.Epoch, 1)) {
		if record.GivesUp() && (p.Epoch != 0 || p.Next <= reach(record)) {
			next = min(next, record.Head.Size)
		}
	}
	return next
}

// reach bounds the checkpoints that were cosigned before a recovery: an honest
// witness that signed one answered the fence with a tree at least as long.
func reach(record *trust.Record) (size uint64) {
	for _, branch := range record.Abandoned {
		size = max(size, branch.Size)
	}
	for _, answer := range record.Answers {
		size = max(size, answer.Tree.Size)
	}
	return size
}

// recoveries returns an event for each recovery among records whose own entry is at index
// from or later. A watch that stopped at p cannot name the changes that it reported
// on a branch that was given up, since no copy has them, so it names their indexes.
func (p Position) recoveries(records []*trust.Record, from uint64) (events []Event) {
	for _, record := range records {
		if record.Kind != trust.Recovery || record.Head.Size < from {
			continue
		}
		e := Event{Index: record.Head.Size, Recovery: true, Says: client.Notice{Record: record}.String(), record: record}
		if p.Epoch != 0 && p.Epoch < record.Epoch && p.Next > e.Index {
			e.Says += fmt.Sprintf(" Any change that was printed earlier as entry %d to %d is LEFT OUT, and has no effect.", e.Index, p.Next-1)
			p.Next = e.Index
		}
		events = append(events, e)
	}
	return events
}
