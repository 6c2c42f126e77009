package batch

// A ledger holds how many times each key counts in a sum of errors. Each batch has its
// own run of lines, one for each key in it.
type ledger struct {
	// lines is the run in hand.
	lines []line

	// Every line ever added has a serial number, from 1, so that nothing need be
	// cleared between runs.
	latest      []int64 // for each key, that of its latest line
	serial      int64   // that of the latest line of all
	before      int64   // that of the last line before the run
	touched     uint64  // keeps the compiler from dropping reads
	keys, found [256]int32
}

type line struct {
	times accumulator
	key   int32
	_     [12]byte // up to two cache lines
}

// beginRun starts an empty run in the memory of an old one. It expects about so many lines.
func (l *ledger) beginRun(old []line, expected int) {
	l.before, l.lines = l.serial, old[:0]
	if cap(old) < expected {
		l.lines = make([]line, 0, expected+expected/4)
	}
}

// find returns the position of a key's line in the run, adding it if need be.
func (l *ledger) find(key int32) int32 {
	if l.latest[key] <= l.before {
		l.serial++
		l.latest[key] = l.serial
		l.lines = append(room(l.lines, 1), line{key: key})
	}
	return int32(l.latest[key] - l.before - 1)
}

// findAll is find for many keys, all below keyCount. It also brings their lines into the cache.
func (l *ledger) findAll(found, keys []int32, keyCount int) {
	l.latest = resize(l.latest, max(len(l.latest), keyCount))
	// Only in tight loops do the misses overlap.
	var touched uint64
	for _, key := range keys {
		touched += uint64(l.latest[key])
	}
	for i, key := range keys {
		found[i] = l.find(key)
	}
	for _, at := range found {
		times := &l.lines[at].times
		touched += times.low[0] + times.high[len(times.high)-1]
	}
	l.touched = touched
}

// add adds the lines of an earlier run to the one in hand.
func (l *ledger) add(lines []line) {
	for ; len(lines) > 0; lines = lines[min(len(l.keys), len(lines)):] {
		n := min(len(l.keys), len(lines))
		for i := range n {
			l.keys[i] = lines[i].key
		}
		l.findAll(l.found[:n], l.keys[:n], 0)
		for i, at := range l.found[:n] {
			l.lines[at].times.add(&lines[i].times)
		}
	}
}
