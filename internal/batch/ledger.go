package batch

// A ledger holds how many times each key counts in a sum of errors. Each batch has its
// own run of lines, one for each key in it.
type ledger struct {
	lines []line

	// Every line ever added has a serial number, from 1, so that nothing need be
	// cleared between runs.
	latest      []int64 // for each key, that of its latest line
	serial      int64   // that of the latest line of all
	before      int64   // that of the last line before the run
	runFrom     int     // the run's first position in lines
	touched     uint64  // keeps the compiler from dropping reads
	keys, found [256]int32
}

type line struct {
	times accumulator
	key   int32
	_     [12]byte // up to two cache lines
}

func (l *ledger) beginRun() { l.before, l.runFrom = l.serial, len(l.lines) }

// find returns the position of a key's line in the last run, adding it if need be.
func (l *ledger) find(key int32) int32 {
	if l.latest[key] <= l.before {
		l.serial++
		l.latest[key] = l.serial
		l.lines = append(l.lines, line{key: key})
	}
	return int32(l.runFrom) + int32(l.latest[key]-l.before-1)
}

// findAll is find for many keys, all below keyCount. It also brings their lines into the cache.
func (l *ledger) findAll(found, keys []int32, keyCount int) {
	l.latest = resize(l.latest, max(len(l.latest), keyCount))
	l.lines = room(l.lines, len(keys))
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

// joined returns the lines up to end, with each key's added into one. The result lasts
// until the next change to l.
func (l *ledger) joined(end int) []line {
	l.beginRun()
	for first := 0; first < end; first += len(l.keys) {
		n := min(len(l.keys), end-first)
		for i := range n {
			l.keys[i] = l.lines[first+i].key
		}
		l.findAll(l.found[:n], l.keys[:n], 0)
		for i, at := range l.found[:n] {
			l.lines[at].times.add(&l.lines[first+i].times)
		}
	}
	joined := l.lines[l.runFrom:]
	l.lines = l.lines[:l.runFrom]
	return joined
}
