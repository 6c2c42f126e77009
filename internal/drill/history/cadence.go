package history

// A moment is a change's place in the log: its index, and how far that is past the
// checkpoint that its signer had seen. The zero moment is "never", and later
// moments are greater.
type moment uint64

const lagBits = 16

func momentAt(index, seen uint64) moment { return moment(index<<lagBits | (index - seen)) }

func (m moment) index() uint64 { return uint64(m) >> lagBits }

func (m moment) seen() uint64 { return m.index() - uint64(m)&(1<<lagBits-1) }

// Batches hold 1 to 10 changes, and one in every 10,000 is a burst: 5.7 on average.
const (
	largestBatch = 10
	burstSize    = 2000
	burstEvery   = 10_000
)

// LongestBatch is the most changes before a seal.
const LongestBatch = burstSize

// A cadence cuts a history into batches. It does not depend on what the changes
// are, so a plot can learn its steps' indexes before anything is generated.
type cadence struct {
	random  random
	single  bool   // every batch is one change
	total   uint64 // changes in the whole history
	changes uint64 // changes so far
	batches uint64 // seals so far, without the founding's
	size    uint64 // entries so far
	offset  uint64 // changes so far in the open batch
	left    uint64 // changes that the open batch still takes
	// sealed has the sizes of the latest checkpoints, newest first.
	sealed [3]uint64
}

func newCadence(seed, founded, total uint64, single bool) cadence {
	c := cadence{random: newRandom(seed, streamCadence, 0), single: single, total: total, size: founded}
	c.open()
	return c
}

func (c *cadence) open() {
	c.sealed = [...]uint64{c.size, c.sealed[0], c.sealed[1]}
	c.offset = 0
	c.left = uint64(c.random.between(1, largestBatch))
	if c.single {
		c.left = 1
	} else if c.batches%burstEvery == burstEvery-1 {
		c.left = burstSize
	}
	c.left = min(c.left, c.total-c.changes)
}

// done reports whether the last seal is past.
func (c *cadence) done() bool { return c.left == 0 && c.offset == 0 }

// sealDue reports whether the next entry is a seal.
func (c *cadence) sealDue() bool { return c.left == 0 }

// seal passes the seal that is due.
func (c *cadence) seal() {
	c.size++
	c.batches++
	c.open()
}

// change passes the next change, and returns its place.
func (c *cadence) change() moment {
	m := momentAt(c.size, c.sealed[0])
	c.skip(1)
	return m
}

func (c *cadence) skip(n uint64) {
	c.size += n
	c.changes += n
	c.offset += n
	c.left -= n
}

// finishBatch passes the rest of the open batch and its seal.
func (c *cadence) finishBatch() {
	c.skip(c.left)
	c.seal()
}

// seek passes everything before the nth change, which must not be past.
func (c *cadence) seek(n uint64) {
	for !c.done() && c.changes+c.left <= n {
		c.finishBatch()
	}
	c.skip(n - c.changes)
}
