//go:build goexperiment.simd && amd64

package curve

import "simd/archsimd"

// A vectorMixer keeps each row of bins as one vectorPoint, so nothing is transposed.
type vectorMixer[V any, P summingVector[V]] struct {
	*machine[V, P]
	bins []vectorPoint[V]
}

func (m *machine[V, P]) newMixer() mixer { return &vectorMixer[V, P]{machine: m} }

func (m *vectorMixer[V, P]) reset(rows int) {
	identity := &m.next
	*identity = vectorPoint[V]{}
	broadcast(P(&identity.y), one)
	identity.z = identity.y
	m.bins = resize(m.bins, rows)
	for i := range m.bins {
		m.bins[i] = *identity
	}
	archsimd.ClearAVXUpperBits()
}

func (m *vectorMixer[V, P]) add(points *[lanes]Affine, route []stop) {
	r := m.registers
	for lane := range points {
		r.bytes[0][lane], r.bytes[1][lane] = points[lane].x, points[lane].y
	}
	m.loadAddend(&r.unturned.addend)
	P(&r.e).unroll(&r.unturned)
	for _, stop := range route {
		row := &m.bins[stop.row]
		P(&r.e).turned(&r.addend, &r.unturned, stop.turn)
		m.finishAdding(row, &row.z)
	}
	archsimd.ClearAVXUpperBits()
}

func (m *vectorMixer[V, P]) touch(stops []stop) byte { return touchRows(m.bins, stops) }

func (m *vectorMixer[V, P]) weights(to *[lanes]Weight, multipliers []multiplierRow, route []stop) {
	P(&m.e).weights(to, multipliers, route)
}

func (m *vectorMixer[V, P]) row(i int) [lanes]Point { return m.points(&m.bins[i]) }

func (m *vectorMixer[V, P]) copy(old mixer) mixer {
	to, ok := old.(*vectorMixer[V, P])
	if !ok {
		to = new(vectorMixer[V, P])
	}
	to.machine, to.bins = m.machine, append(to.bins[:0], m.bins...)
	return to
}
