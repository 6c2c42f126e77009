package curve

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

const multiplierBits = 128

// A mixing says how a RandomSum spreads its points over bins. Each round has its own
// rows of eight bins. In each round, a vector of eight points is turned by one of 16
// turns and added to one row. A turn moves each point up some lanes, and negates a
// point each time it wraps around. A vector's rows and turns are its route. They are
// secret and uniform, except that no two vectors have the same rows in every round.
//
// Errors cancel in one of two ways. Each has a chance of at most 2^-128.
//
// Either some bin's errors do not cancel, and the weighted sum of the bins does. But
// the bin's multiplier is independent, and at most one of its 2^128 values does that.
//
// Or the errors cancel in every bin. Call a vector bad if it has any error.
//
//   - With one, two or three bad vectors that is impossible. A bad vector alone in a
//     row does not cancel, so they would have to share a row in every round.
//   - With four or more, first let routes be independent, and take one round. Let f[i]
//     be the Fourier transform of the distribution of what bad vector i adds to the bins.
//     It is real, and |f[i]| <= 1. All cancel with chance mean(Π f[i]), which is at most
//     mean|f[1]f[2]f[3]f[4]|, and by Hölder's inequality at most the largest mean(f[i]^4).
//     That is the chance that four copies of one bad vector cancel.
//   - A turn is a power of ζ in Z[ζ]/(ζ^8+1). A sum of at most four turns that is not
//     zero has a norm of 1 to 4^8, so it is invertible modulo the group's order, and
//     leaves a bad vector bad. So the copies must form two pairs, each in one row with
//     opposite turns. There are three pairings, so the chance is at most 3/(16 rows)².
//   - Rounds are independent, and rows is chosen so that (3/(16 rows)²)^rounds <= 2^-129.
//     Routes are in fact conditioned on being distinct, which at most doubles that, since
//     with no more than mostVectors they would be distinct at least half the time.
//
// Distinct routes are what halves the work: without them two errors could cancel,
// with a chance of 1/(16 rows) in each round.
type mixing struct{ rounds, rows int }

const mostRounds = 10

var mixings = [...]mixing{{5, 828}, {6, 187}, {7, 65}, {8, 29}, {9, 16}, {mostRounds, 10}}

// choices is how many ways there are to pick a row in every round.
func (m mixing) choices() uint64 {
	n := uint64(1)
	for range m.rounds {
		n *= uint64(m.rows)
	}
	return n
}

func (m mixing) mostVectors() int { return int(math.Sqrt(float64(m.choices()))) }

// cheapestMixing returns the zero mixing if the points are too few to gain from any.
func cheapestMixing(points int) (best mixing) {
	// A multiple of 128 bits, in a sum of some thousands, costs about this many additions.
	const multiple = 24
	least := multiple * points
	for _, m := range mixings {
		if cost := m.rounds * (points + multiple*lanes*m.rows); cost < least {
			best, least = m, cost
		}
	}
	return best
}

// A stop is one round of a route.
type stop struct {
	row  uint16 // counted through all rounds
	turn uint8
}

const turns = 2 * lanes

// lane says where the stop's turn takes a lane, and gives 1 if it negates it, or else 0.
func (s stop) lane(from int) (to, negated uint64) {
	turned := uint64(from) + uint64(s.turn)
	return turned % lanes, turned / lanes % 2
}

// A mixer holds rows of bins in an engine's own form.
type mixer interface {
	// reset makes that many rows, with the identity in every bin.
	reset(rows int)
	// add adds the points, turned, to the row of each stop.
	add(points *[lanes]Affine, route []stop)
	row(i int) [lanes]Point
}

// A router draws routes.
type router struct {
	mixing
	choices uint64
	taken   []uint64 // a hash table of the choices of rows so far, each plus one
	left    int      // routes that may still be drawn
	route   [mostRounds]stop
}

func (r *router) reserve(m mixing, vectors int) {
	r.mixing, r.choices = m, m.choices()
	r.taken = resize(r.taken, 2<<bits.Len(uint(vectors)))
}

func (r *router) forget() {
	clear(r.taken)
	r.left = min(len(r.taken)*3/4, r.mostVectors())
}

func (r *router) exhausted() bool { return r.left == 0 }

// draw returns a new route, which is good until the next call.
func (r *router) draw(random *rand.Rand) []stop {
	choice := random.Uint64N(r.choices)
	for !r.take(choice) {
		choice = random.Uint64N(r.choices)
	}
	route, rows, turnBits := r.route[:r.rounds], uint64(r.rows), random.Uint64()
	for round := range route {
		route[round] = stop{row: uint16(uint64(round)*rows + choice%rows), turn: uint8(turnBits % turns)}
		choice, turnBits = choice/rows, turnBits/turns
	}
	return route
}

// take reports whether choice was still free.
func (r *router) take(choice uint64) bool {
	for i := choice; ; i++ {
		switch slot := &r.taken[i&uint64(len(r.taken)-1)]; *slot {
		case choice + 1:
			return false
		case 0:
			*slot = choice + 1
			r.left--
			return true
		}
	}
}
