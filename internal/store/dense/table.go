package dense

import "errors"

// A table lists strings that recur. Their ranks count from 1, and 0 stands for a string that is not listed.
type table struct {
	bytes []byte
	ends  []uint32
	// ranks is made only for an encoder.
	ranks map[string]int
}

// The limits of one table.
const (
	maxItem       = 255
	maxItems      = 1 << 19
	maxTableBytes = 8 << 20
)

func (t *table) len() int { return len(t.ends) }

// at returns the string of a rank from 1 to len.
func (t *table) at(rank int) []byte {
	start, end := uint32(0), t.ends[rank-1]
	if rank > 1 {
		start = t.ends[rank-2]
	}
	return t.bytes[start:end:end]
}

func (t *table) index() {
	all, start := string(t.bytes), uint32(0)
	t.ranks = make(map[string]int, t.len())
	for i, end := range t.ends {
		t.ranks[all[start:end]], start = i+1, end
	}
}

func (t *table) rank(b []byte) int { return t.ranks[string(b)] }

// pick writes a string as its rank, which it returns, and spells it out if that is 0.
func (w *writer) pick(p part, context int, t *table, b []byte) int {
	rank := t.rank(b)
	if w.number(p, context, uint64(rank)); rank == 0 {
		w.spell(p, b)
	}
	return rank
}

func (r *reader) pick(p part, context int, t *table) (b []byte, rank int) {
	if rank = r.upTo(p, context, t.len()); rank == 0 {
		return r.spell(p), 0
	}
	return t.at(rank), rank
}

// table writes a table into a prelude: for each string, how much it shares with the one before, and then the rest.
func (w *writer) table(p part, t *table) {
	w.number(partHeader, 0, uint64(t.len()))
	var last []byte
	for i := range t.len() {
		b := t.at(i + 1)
		n := shared(last, b)
		w.number(p, 0, uint64(n))
		w.spell(p, b[n:])
		last = b
	}
}

func (r *reader) table(p part) (t table) {
	var last []byte
	for n := r.upTo(partHeader, 0, maxItems); n > 0 && r.err == nil; n-- {
		same, rest, start := last[:r.upTo(p, 0, len(last))], r.spell(p), len(t.bytes)
		if length := len(same) + len(rest); length > maxItem || start+length > maxTableBytes {
			r.fail(errors.New("a table or one of its strings is too long"))
			break
		}
		t.bytes = append(append(t.bytes, same...), rest...)
		t.ends, last = append(t.ends, uint32(len(t.bytes))), t.bytes[start:]
	}
	return t
}

// shared returns how many bytes a and b begin with alike.
func shared(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
