package curve

type portableMixer struct{ bins [][lanes]Point }

func (*portableEngine) newMixer() mixer { return new(portableMixer) }

func (m *portableMixer) reset(rows int) {
	m.bins = resize(m.bins, rows)
	for i := range m.bins {
		m.bins[i] = each(Identity())
	}
}

func (m *portableMixer) add(points *[lanes]Affine, route []stop) {
	for lane := range points {
		a := points[lane].addend()
		for _, stop := range route {
			to, negated := stop.lane(lane)
			m.bins[stop.row][to].finishAdding(&a, negated == 1)
		}
	}
}

func (*portableMixer) weights(to *[lanes]Weight, multipliers []multiplierRow, route []stop) {
	weightsAlong(to, multipliers, route)
}

func (m *portableMixer) row(i int) [lanes]Point { return m.bins[i] }

func (m *portableMixer) copy(old mixer) mixer {
	to, ok := old.(*portableMixer)
	if !ok {
		to = new(portableMixer)
	}
	to.bins = append(to.bins[:0], m.bins...)
	return to
}

func (m *portableMixer) touch(stops []stop) byte { return touchRows(m.bins, stops) }
