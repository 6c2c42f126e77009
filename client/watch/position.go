package watch

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
)

// A Position is where a watch goes on from. An index alone is not enough: a
// recovery that gives up a branch puts other entries at that branch's indexes.
//
// Stolen, Told, Held and Sold are shortened if they are very long. The whole is then in the
// client's directory, so go on with the same client.Options.Dir.
type Position struct {
	// Epoch is the newest that the watch knew of, or 0 if that is not known.
	Epoch uint64
	// Next is the first entry not yet reported.
	Next uint64
	// Holder is the id of the holder that was watched, or empty if that is not known.
	Holder string
	// Stolen are the numbers that were taken from the holder without its signature, with commas
	// between. The registry shows them as another's, and a replica could hide the theft.
	Stolen string
	// Told stands for the verdicts that have been reported, so that a later ruling does not bring them up again.
	Told string
	// Held are the numbers that the holder had, in the form of Stolen. An intruder decides what the registry shows later.
	// A range with a minus before it is left out, wherever else the list has it.
	Held string
	// Keys are the fingerprints of keys that were its contacts, with commas between, and then the whole list if that is known.
	Keys string
	// Sold are the sales that the watch and its earlier runs have read, with commas between. Each is
	// ENTRY.SEEN.SEQ:NUMBERS, with its stamp, or for a withdrawal ENTRY:-ID. An order has an o before it.
	Sold string
}

func (p Position) String() string {
	keys := p.Keys + strings.TrimSuffix(soldMark+p.Sold, soldMark)
	return strings.TrimSuffix(fmt.Sprintf("%d:%d:%s", p.Epoch, p.Next, p.Holder), ":") + strings.TrimSuffix(","+p.Stolen, ",") +
		strings.TrimSuffix("+"+p.Held, "+") + strings.TrimSuffix("="+keys, "=") + strings.TrimSuffix("@"+p.Told, "@")
}

const (
	// soldMark puts the sales among the keys, where a release that does not know them passes over them.
	soldMark = ",~"
	// maxStolen is the most ranges in each of a position's two lists.
	maxStolen = 1000
	// maxPosition is its most bytes, since Linux takes 128 KiB for one argument of a command.
	maxPosition = 127 << 10
)

// withStolen returns p with sorted ranges as its Stolen, in the room that its other parts leave.
func (p Position) withStolen(ranges []number.Range) Position {
	for most := maxStolen; ; most = most * 3 / 4 {
		p.Stolen = formatStolen(ranges, most)
		if len(p.String()) <= maxPosition || most == 1 {
			return p
		}
	}
}

// formatStolen writes sorted ranges. Of more than most it joins neighbours, which only flags more.
func formatStolen(ranges []number.Range, most int) string {
	var texts []string
	together := (len(ranges) + most - 1) / most
	for len(ranges) > 0 {
		r, n := ranges[0], 1
		for ; n < min(together, len(ranges)) && ranges[n].Family == r.Family; n++ {
			r.Last = ranges[n].Last
		}
		texts, ranges = append(texts, r.String()), ranges[n:]
	}
	return strings.Join(texts, ",")
}

// formatRanges writes all the ranges.
func formatRanges(ranges []number.Range) string { return formatStolen(ranges, max(len(ranges), 1)) }

// withLists returns p with its three lists, shortened to fit. It is of use even with an error.
func (p Position) withLists(o overflow, stolen, held []number.Range, verdicts told) (Position, error) {
	var heldErr, toldErr, stolenErr error
	// Of too many that are held it shows the first, since joining them would flag the neighbours' changes.
	p.Held, heldErr = o.keep(formatRanges(held[:min(len(held), maxStolen)]), formatRanges(held))
	p.Told, toldErr = o.keep(verdicts.format(maxTold), verdicts.format(math.MaxInt))
	p.Stolen, stolenErr = o.keep(p.withStolen(stolen).Stolen, formatRanges(stolen))
	return p, cmp.Or(heldErr, toldErr, stolenErr)
}

// lists are those of a position.
type lists struct {
	stolen, held []number.Range
	told         told
	// missingHeld is the digest of all that was held, if only the first ranges are known.
	missingHeld string
	// missingTold says that only the newest verdicts are known.
	missingTold bool
	sold        []sale
	// missingSold says that only the newest sales are known.
	missingSold bool
}

func (p Position) lists(o overflow) (l lists, err error) {
	stolen, _ := o.restore(p.Stolen) // its short form covers all the numbers
	l.stolen, err = parseStolen(stolen)
	if err != nil {
		return l, err
	}
	l.held, l.missingHeld, err = p.held(o)
	if err != nil {
		return l, err
	}
	sold, missingSold := o.restore(p.Sold)
	l.missingSold = missingSold != ""
	l.sold, err = parseSold(sold)
	if err != nil {
		return l, err
	}
	verdicts, missingTold := o.restore(p.Told)
	l.missingTold = missingTold != ""
	l.told, err = parseTold(verdicts)
	return l, err
}

// held returns the numbers of Held, and the digest of the whole list if that is missing. The user may have edited
// what the position shows, so the stored list supplies only the ranges that did not fit.
func (p Position) held(o overflow) (held []number.Range, missing string, err error) {
	shown, _, shortened := strings.Cut(p.Held, "#")
	var unwanted []number.Range
	for part := range strings.SplitSeq(shown, ",") {
		text, minus := strings.CutPrefix(part, "-")
		ranges, err := parseStolen(text)
		if err != nil {
			return nil, "", err
		}
		if minus {
			unwanted = append(unwanted, ranges...)
		} else {
			held = append(held, ranges...)
		}
	}
	stored, missing := o.restore(p.Held)
	if shortened && missing == "" {
		whole, err := parseStolen(stored)
		if err != nil {
			return nil, "", err
		}
		held = append(held, whole[min(len(whole), maxStolen):]...)
	}
	return without(number.Union(held...), number.Union(unwanted...)), missing, nil
}

func parseStolen(text string) (ranges []number.Range, err error) {
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		r, err := number.Parse(part)
		if err != nil {
			return nil, fmt.Errorf("the position's numbers cannot be read, so give it as the last watch printed it: %w", err)
		}
		ranges = append(ranges, r)
	}
	return ranges, nil
}

// ParsePosition reads EPOCH:ENTRY:HOLDER with any numbers, keys, sales and verdicts after it, EPOCH:ENTRY, or ENTRY alone.
func ParsePosition(text string) (Position, error) {
	epochText, nextText, hasEpoch := strings.Cut(text, ":")
	if !hasEpoch {
		epochText, nextText = "0", text
	}
	nextText, told, _ := strings.Cut(nextText, "@")
	nextText, keys, _ := strings.Cut(nextText, "=")
	keys, sold, _ := strings.Cut(keys, soldMark)
	nextText, held, _ := strings.Cut(nextText, "+")
	nextText, holder, _ := strings.Cut(nextText, ":")
	holder, stolen, _ := strings.Cut(holder, ",")
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
	next, nextErr := strconv.ParseUint(nextText, 10, 64)
	if epochErr != nil || nextErr != nil {
		return Position{}, fmt.Errorf("%.60q is not a position: write what the last watch printed, or an entry's index", text)
	}
	return Position{epoch, next, holder, stolen, told, held, keys, sold}, nil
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

// revisedBelow returns an entry below which a watch that stopped at p has reported every verdict
// of chain's recoveries. It passed a recovery only after that, and later ones may reach back.
func (p Position) revisedBelow(chain *trust.Chain) (end uint64) {
	start := p.start(chain)
	for _, record := range chain.Records(1) {
		switch {
		case record.Kind != trust.Recovery:
		case record.Epoch <= p.Epoch && record.Head.Size < start:
			end = record.Head.Size
		default:
			end = min(end, notice.ReachesBackTo(record))
		}
	}
	return end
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
