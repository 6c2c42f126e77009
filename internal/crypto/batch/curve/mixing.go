package curve

import "math/rand/v2"

// A mixing says how a RandomSum spreads its points over bins, eight to a row. Each
// vector of eight points takes a free cell (x, y) of a square grid whose side is a
// prime. In round j it is turned by one of 16 turns, and added to that round's row for
// the line x + jy. A turn moves each point up some lanes, and negates it each time it
// wraps around. Cells, turns and the bins' multipliers are secret and uniform.
//
// Errors can cancel in two ways, and each has a chance of at most 2^-128.
//
// Either some bin's errors do not cancel, and the weighted sum of the bins does. At
// most one of the 2^128 values of that bin's multiplier can do that.
//
// Or the errors cancel in every bin. Say that n vectors are bad: they have some error.
//
//  1. A bad vector alone on a line does not cancel, and any 1 to 9 cells leave one alone
//     on some line. TestFewerThanTenCellsLeaveOneAlone tries every arrangement. So n >= 10.
//  2. A turn is a power of ζ in Z[ζ]/(ζ^8+1). A sum of up to ten turns is zero only if they
//     pair off as opposites. Otherwise its norm is between 1 and 10^8, so it is invertible
//     modulo the group's order, and leaves a bad vector bad.
//  3. So the 16 turns of a bad vector all differ, and wherever the cells are, each line
//     with a bad vector cancels with a chance of at most 1/16, independently. Two lines
//     name a cell, so in any two rounds the bad vectors are on at least 2√n lines. That
//     alone is enough once n > 64.
//  4. For smaller n, first let cells repeat, which makes the first two rounds independent.
//     In one of them, let f[i] be the Fourier transform of the distribution of what bad
//     vector i adds to the bins. It is real, and |f[i]| <= 1. All cancel with the chance
//     mean(Π f[i]), which by Hölder's inequality is at most the largest mean(f[i]^10): the
//     chance that ten copies of one bad vector cancel. By 2 they must pair off, each pair
//     on one line with opposite turns. That is at most 945/(16 side)^5 in each round.
//     Divide by the chance that n cells are distinct, and use 3 for the other rounds.
//
// TestNoMixingIsWeakerThanItsProofNeeds does the arithmetic for every n.
type mixing struct{ rounds, side int }

const mostRounds = 6

var mixings = [...]mixing{{4, 257}, {5, 89}, {mostRounds, 41}}

func (m mixing) rows() int  { return m.rounds * m.side }
func (m mixing) cells() int { return m.side * m.side }

// cheapestMixing returns the zero mixing if the points are too few to gain from any.
func cheapestMixing(points int) (best mixing) {
	// A multiple of 128 bits, in a sum of some thousands, costs about this many additions.
	const multiple = 22
	least := multiple * points
	for _, m := range mixings {
		grids := divideUp(points, lanes*m.cells())
		if cost := m.rounds*points + grids*multiple*lanes*m.rows(); cost < least {
			best, least = m, cost
		}
	}
	return best
}

// A stop is where a vector goes in one round.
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
	// touch brings the stops' rows into the cache. Keep the result.
	touch(stops []stop) byte
	row(i int) [lanes]Point
	// weights does what weightsAlong does.
	weights(to *[lanes]Weight, multipliers []multiplierRow, route []stop)
	// copy returns a copy, in the memory of old if that is an earlier one and not nil.
	copy(old mixer) mixer
}

// A grid hands out cells and turns.
type grid struct {
	mixing
	free  []cell
	route [mostRounds]stop
}

type cell struct{ x, y uint16 }

func (g *grid) reset(m mixing, random *rand.Rand) {
	g.mixing, g.free = m, g.free[:0]
	for x := range uint16(m.side) {
		for y := range uint16(m.side) {
			g.free = append(g.free, cell{x, y})
		}
	}
	// Picking a cell in each draw would wait for the cache each time.
	random.Shuffle(len(g.free), func(i, j int) { g.free[i], g.free[j] = g.free[j], g.free[i] })
}

func (g *grid) full() bool { return len(g.free) == 0 }

// draw takes a free cell, and returns its stops, which are good until the next call.
func (g *grid) draw(random *rand.Rand) []stop {
	c := g.free[len(g.free)-1]
	g.free = g.free[:len(g.free)-1]

	route, side, turnBits := g.route[:g.rounds], uint16(g.side), random.Uint64()
	line := c.x
	for round := range route {
		route[round] = stop{row: uint16(round)*side + line, turn: uint8(turnBits % turns)}
		turnBits /= turns
		line += c.y
		line = min(line, line-side) // modulo side, as a negative difference wraps around
	}
	return route
}
