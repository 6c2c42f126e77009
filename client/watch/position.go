package watch

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
)

// A Position is where a watch goes on from, and all that it knows there. An index alone is
// not enough: a recovery that gives up a branch puts other entries at that branch's indexes.
//
// Held, Keys and Sold are shortened if they are very long. The whole is then in the
// client's directory, so go on with the same client.Options.Dir.
type Position struct {
	// Epoch is the newest that the watch knew of, or 0 if that is not known.
	Epoch uint64
	// Next is the first entry not yet reported.
	Next uint64
	// Holder is the id of the holder that was watched, or empty if that is not known.
	Holder string
	// Stolen are more numbers to watch, in the form of Held. Only releases up to 0.7.0 write any.
	Stolen string
	// Told says how far the watch got, if it stopped among the events of a recovery at Next.
	Told string
	// Held are the numbers that are watched, with commas between.
	// A range with a minus before it is left out, wherever else the list has it.
	Held string
	// Keys are the contacts and thresholds that count.
	Keys string
	// Sold are those of the numbers that the holder has signed away.
	Sold string
}

func (p Position) String() string {
	keys := p.Keys + strings.TrimSuffix(soldMark+p.Sold, soldMark)
	return strings.TrimSuffix(fmt.Sprintf("%d:%d:%s", p.Epoch, p.Next, p.Holder), ":") + strings.TrimSuffix(","+p.Stolen, ",") +
		strings.TrimSuffix("+"+p.Held, "+") + strings.TrimSuffix("="+keys, "=") + strings.TrimSuffix("@"+p.Told, "@")
}

const (
	soldMark = ",~"
	// These start a Sold and a Told of this form. Those of 0.7.0 and earlier are passed over.
	soldForm = "s"
	toldForm = ".%d.%d"

	// A position must fit in an argument, for which Linux takes 128 KiB. So it shows at most
	// so many ranges that are watched, and so many bytes of each other list.
	maxShown     = 1000
	maxListBytes = 4 << 10
)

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

// shortened returns p in a form that fits in an argument. It is of use even with an error.
func (p Position) shortened(o overflow) (Position, error) {
	var heldErr, keysErr, soldErr error
	shown := strings.SplitN(p.Held, ",", maxShown+1)
	p.Held, heldErr = o.keep(strings.Join(shown[:min(len(shown), maxShown)], ","), p.Held)
	if len(p.Keys) > maxListBytes {
		p.Keys, keysErr = o.keep(shortKeys(p.Keys), p.Keys)
	}
	if len(p.Sold) > maxListBytes {
		p.Sold, soldErr = o.keep(soldForm, p.Sold)
	}
	return p, cmp.Or(heldErr, keysErr, soldErr)
}

// numbers returns those that p lists, and the digest of the whole of Held if that is missing. The user
// may have edited what the position shows, so the stored list supplies only the ranges that did not fit.
func (p Position) numbers(o overflow) (numbers filter.Numbers, missing string, err error) {
	stolen, _ := o.restore(p.Stolen) // its short form covers all the numbers
	shown, _, shortened := strings.Cut(p.Held, "#")
	wanted, unwanted := []string{stolen}, []string{}
	for part := range strings.SplitSeq(shown, ",") {
		if text, minus := strings.CutPrefix(part, "-"); minus {
			unwanted = append(unwanted, text)
		} else {
			wanted = append(wanted, text)
		}
	}
	stored, missing := o.restore(p.Held)
	if whole := strings.SplitN(stored, ",", maxShown+1); shortened && missing == "" && len(whole) > maxShown {
		wanted = append(wanted, whole[maxShown])
	}
	numbers, wantedErr := parseNumbers(strings.Join(wanted, ","))
	dropped, unwantedErr := parseNumbers(strings.Join(unwanted, ","))
	for _, r := range dropped {
		numbers.Remove(r)
	}
	return numbers, missing, cmp.Or(wantedErr, unwantedErr)
}

// formatSales writes soldForm, and then INDEX.NUMBERS for each, with commas between.
func formatSales(sales filter.Sales) string {
	texts := make([]string, len(sales))
	for i, sale := range sales {
		texts[i] = fmt.Sprintf("%d.%s", sale.Index, sale.Range)
	}
	return soldForm + strings.Join(texts, ",")
}

// sold returns the sales of Sold. Without them, changes are only flagged in sharper words.
func (p Position) sold(o overflow) (sales filter.Sales, err error) {
	whole, _ := o.restore(p.Sold)
	list, ok := strings.CutPrefix(whole, soldForm)
	if !ok || list == "" {
		return nil, nil
	}
	for part := range strings.SplitSeq(list, ",") {
		indexText, numbersText, _ := strings.Cut(part, ".")
		index, indexErr := strconv.ParseUint(indexText, 10, 64)
		numbers, numbersErr := number.Parse(numbersText)
		if err := cmp.Or(indexErr, numbersErr); err != nil {
			return nil, fmt.Errorf("the position's sales cannot be read, so give it as the last watch printed it: %w", err)
		}
		sales.Add(filter.Sale{Range: numbers, Index: index})
	}
	return sales, nil
}

func parseNumbers(text string) (filter.Numbers, error) {
	var ranges []number.Range
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		r, err := number.Parse(part)
		if err != nil {
			return nil, fmt.Errorf("the position's numbers cannot be read, so give it as the last watch printed it: %w", err)
		}
		ranges = append(ranges, r)
	}
	return number.Union(ranges...), nil
}

func formatNumbers(ranges []number.Range) string {
	texts := make([]string, len(ranges))
	for i, r := range ranges {
		texts[i] = r.String()
	}
	return strings.Join(texts, ",")
}
