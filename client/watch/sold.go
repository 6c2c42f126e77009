package watch

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
)

// A recovery may undo a sale that an earlier run read. The replicas can then hide both the sale and that its
// numbers came back, and no copy has the sale if it was given up. They can also hide what ended a sale that an
// intruder logs later. So a position keeps the holder's sales, and its withdrawals.

// maxSold is the most sales that a position shows.
const maxSold = 64

// A sale is numbers that the holder signed away, and the entry that last did so. Or else it is the withdrawal of a transfer.
type sale struct {
	index uint64
	stamp entry.Stamp
	// order says that the trustees signed it.
	order     bool
	numbers   number.Range
	withdrawn entry.ID
}

func (s sale) isWithdrawal() bool { return !s.numbers.Valid() }

// orderMark comes before an order.
const orderMark = "o"

func (s sale) String() string {
	text := fmt.Sprintf("%d.%d.%d:%s", s.index, s.stamp.Seen, s.stamp.Seq, s.numbers)
	if s.isWithdrawal() {
		text = fmt.Sprintf("%d:-%s", s.index, s.withdrawn)
	}
	if s.order {
		return orderMark + text
	}
	return text
}

// withSold returns p with sales, which are in order, as its Sold. It is of use even with an error.
func (p Position) withSold(o overflow, sold []sale) (_ Position, err error) {
	var texts []string
	for _, s := range sold {
		texts = append(texts, s.String())
	}
	p.Sold, err = o.keep(strings.Join(texts[max(len(texts)-maxSold, 0):], ","), strings.Join(texts, ","))
	return p, err
}

func parseSold(text string) (sold []sale, err error) {
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		var s sale
		place, what, _ := strings.Cut(part, ":")
		place, s.order = strings.CutPrefix(place, orderMark)
		if id, withdrawn := strings.CutPrefix(what, "-"); withdrawn {
			s.index, err = strconv.ParseUint(place, 10, 64)
			err = cmp.Or(err, s.withdrawn.UnmarshalText([]byte(id)))
		} else if s.numbers, err = number.Parse(what); err == nil {
			_, err = fmt.Sscanf(place+"\n", "%d.%d.%d\n", &s.index, &s.stamp.Seen, &s.stamp.Seq)
		}
		if err != nil {
			return nil, fmt.Errorf("the position's sale %.80q cannot be read, so give it as the last watch printed it", part)
		}
		sold = append(sold, s)
	}
	return sold, nil
}

// soldBefore returns, in order, the sales and withdrawals below an entry.
func (w *watcher) soldBefore(index uint64) []sale {
	sold := slices.DeleteFunc(slices.Clone(w.rivals.withdrawals), func(s sale) bool { return s.index >= index })
	h := w.holdings
	// Orders are kept apart, since only an order ends an order, whatever sale comes later.
	last := map[bool]*spans.Map[sale]{false: {}, true: {}}
	for _, s := range h.sold {
		last[s.order].Set(s.numbers, s)
	}
	for i := 0; i < len(h.transfers) && h.transfers[i].Index < index; i++ {
		e := &h.transfers[i]
		if op := h.transferIn(e); op.To != h.holder && signedAway(e) {
			for _, r := range applied(e, op) {
				last[e.order].Set(r, sale{index: e.Index, stamp: e.change.Stamp, order: e.order})
			}
		}
	}
	for _, sales := range last {
		for _, family := range number.Families {
			for span := range sales.Overlapping(number.Prefix(family, number.Number{}, 0)) {
				s := span.Value
				s.numbers = span.Range
				sold = append(sold, s)
			}
		}
	}
	slices.SortStableFunc(sold, func(a, b sale) int { return cmp.Compare(a.index, b.index) })
	return sold
}

// carrySales starts from the sales and withdrawals of a position.
func (w *watcher) carrySales(sold []sale) {
	for _, s := range sold {
		if !s.isWithdrawal() {
			w.holdings.sold = append(w.holdings.sold, s)
		} else if s.index < w.next {
			w.rivals.withdrawals = append(w.rivals.withdrawals, s)
		}
	}
	w.takeBackSales()
}

// takeBackSales counts as the holder's the numbers of the position's sales that were given up, or are to be read again.
func (w *watcher) takeBackSales() {
	h := w.holdings
	var back []number.Range
	h.sold = slices.DeleteFunc(h.sold, func(s sale) bool {
		hole, lost := w.chain.HoleFrom(s.index)
		gone := s.index >= w.next || lost && hole.First <= s.index
		if gone {
			back = append(back, s.numbers)
		}
		return gone
	})
	w.subject = &subject{id: w.subject.id, numbers: number.Union(slices.Concat(w.subject.numbers, back)...)}
	h.carried = number.Union(slices.Concat(h.carried, back)...)
	h.replay()
}

// hiddenSales returns the numbers of the position's sales that the holder's history left out.
func (h *holdings) hiddenSales(history []Event) (numbers []number.Range) {
	shown := map[uint64]bool{}
	for _, e := range history {
		shown[e.Index] = true
	}
	for _, s := range h.sold {
		if !shown[s.index] {
			numbers = append(numbers, s.numbers)
		}
	}
	return numbers
}
