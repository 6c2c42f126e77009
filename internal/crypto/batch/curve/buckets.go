//go:build goexperiment.simd && amd64

package curve

import "unsafe"

// A plan shares out the lanes. They take abreast terms at a time, each in
// lanes/abreast windows. Many terms want wide windows, and then only one window's
// buckets fit in the core's cache. With few buckets, terms abreast would often collide.
type plan struct{ bits, windows, abreast int }

const mostBuckets = 2048 // in a pass: 384 KiB

func (p plan) perPass() int { return lanes / p.abreast }

// start is the lowest bit of window n. The windows' widths differ by one at most.
func (p plan) start(n int) int { return n * p.bits / p.windows }
func (p plan) width(n int) int { return p.start(n+1) - p.start(n) }

// size is how many buckets a window has, not counting the one for digit 0.
func (p plan) size() int { return max(p.abreast, 1<<(divideUp(p.bits, p.windows)-1)) }

// cheapestPlan counts work in products of vectors: 10 to add a term, 22 to weigh a
// bucket, and what it takes to join the lanes one point at a time.
func cheapestPlan(terms, bits int) (best plan) {
	least := 0
	for abreast := 1; abreast <= lanes; abreast *= 2 {
		for width := 1; lanes/abreast<<(width-1) <= mostBuckets; width++ {
			p := plan{abreast: abreast}
			passes := divideUp(bits, width*p.perPass())
			p.windows = passes * p.perPass()
			p.bits = max(bits, p.windows)
			steps := divideUp(terms, abreast)
			collisions := steps * lanes * (abreast - 1) / 2 / p.size()
			joining := 50 + 6*width*(lanes-p.perPass())
			cost := 4*steps + passes*(10*(steps+collisions)+22*p.size()/abreast+joining)
			if least == 0 || cost < least {
				best, least = p, cost
			}
		}
	}
	return best
}

func (m *machine[V, P]) sum(terms []Term, bits int) Point {
	p := cheapestPlan(len(terms), bits)
	m.prepare(terms, p)
	steps, total := len(m.addends), Identity()
	for pass := p.windows/p.perPass() - 1; pass >= 0; pass-- {
		m.fill(m.digits[pass*steps:][:steps], p)
		m.weigh(p)
		running, weighed := m.points(&m.running), m.points(&m.weighed)
		for lane := lanes - 1; lane >= 0; lane-- {
			share := lane % p.abreast
			if share == p.abreast-1 {
				total.Double(p.width(pass*p.perPass() + lane/p.abreast))
			}
			total.Add(&weighed[lane])
			if share > 0 { // its digits began higher than weigh counted
				owed := running[lane].Times(share * p.size() / p.abreast)
				total.Add(&owed)
			}
		}
	}
	return total
}

// prepare lays out the points for each step, and the digits for each pass and step.
func (m *machine[V, P]) prepare(terms []Term, p plan) {
	r, steps := m.registers, divideUp(len(terms), p.abreast)
	m.addends = resize(m.addends, steps)
	m.digits = resize(m.digits, steps*p.windows/p.perPass())
	m.windows = resize(m.windows, p.windows)
	for n := range m.windows {
		m.windows[n] = newWindow(p.start(n), p.width(n))
	}
	padding, perPass := Term{Point: Base}, p.perPass()
	for step := range m.addends {
		beforeCopying()
		for lane := range lanes {
			term, i := &padding, step*p.abreast+lane&(p.abreast-1)
			if i < len(terms) {
				term = &terms[i]
			}
			r.bytes[0][lane], r.bytes[1][lane] = term.Point.x, term.Point.y
			for n, at := lane*perPass/lanes, step; n < len(m.windows); n, at = n+perPass, at+steps {
				m.digits[at][lane] = int16(m.windows[n].digit(&term.Scalar))
			}
		}
		m.loadAddend(&m.addends[step])
	}
}

// fill adds every term to its buckets for one pass. Bucket 0 takes what is not wanted.
func (m *machine[V, P]) fill(digits [][lanes]int16, p plan) {
	r := m.registers
	identity := P(&r.e).identity()
	m.buckets = resize(m.buckets, 1+p.perPass()*p.size())
	m.stamps = resize(m.stamps, len(m.buckets))
	for i := range m.buckets {
		m.buckets[i], m.stamps[i] = identity, 0
	}
	var first [lanes]uint32
	for lane := range first {
		first[lane] = uint32(lane / p.abreast * p.size())
	}
	var now uint32
	for step := range digits {
		m.fetched += fetch(m.addends, step)
		digits, a := &digits[step], &m.addends[step]
		for lane, digit := range digits {
			r.signs[lane] = int64(digit) >> 63
		}
		// Of lanes that want the same bucket, all but one wait for another turn.
		for waiting := true; waiting; {
			waiting, now = false, now+1
			for lane, digit := range digits {
				sign := digit >> 15
				at := first[lane] + uint32((digit^sign)-sign)
				switch {
				case digit == 0:
					at = 0
				case m.stamps[at] == now:
					at, waiting = 0, true
				default:
					m.stamps[at], digits[lane] = now, 0
				}
				r.at[lane] = at
			}
			P(&r.e).gather(&r.next, m.buckets, &r.at)
			P(&r.e).signed(&r.addend, a, &r.signs)
			m.finishAdding(&r.next, &r.next.z)
			P(&r.e).scatter(&r.next, m.buckets, &r.at)
		}
	}
}

// weigh gives each lane a share of its window's buckets. It leaves their sum in
// m.running. The k'th of them is in k of the running sums, whose sum is m.weighed.
func (m *machine[V, P]) weigh(p plan) {
	r, share := m.registers, p.size()/p.abreast
	for k := share; k > 0; k-- {
		for lane := range r.at {
			r.at[lane] = uint32(lane*share + k)
		}
		P(&r.e).gather(&r.next, m.buckets, &r.at)
		if k == share {
			r.running, r.weighed = r.next, r.next
			continue
		}
		m.add(&r.running, &r.next)
		m.add(&r.weighed, &r.running)
	}
}

// readAhead is how many bytes of a long sum's points to fetch at a time.
const readAhead = 32 << 10

// fetch brings the next readAhead bytes into the cache whenever s[i] begins them. Go
// has no prefetch instruction, and only in a tight loop do the misses overlap. Keep
// the result, or the compiler drops the loop.
func fetch[T any](s []T, i int) (sum byte) {
	size := int(unsafe.Sizeof(s[0]))
	if n := readAhead / size; i%n == 0 {
		bytes := unsafe.Slice((*byte)(unsafe.Pointer(&s[i])), min(n, len(s)-i)*size)
		for i := 0; i < len(bytes); i += 64 {
			sum += bytes[i]
		}
	}
	return sum
}
