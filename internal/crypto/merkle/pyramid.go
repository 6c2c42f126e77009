package merkle

// A Pyramid holds a run of nodes of one level and every complete node above.
type Pyramid struct {
	level int    // of the base
	first uint64 // number of the first base node
	rows  [][]Hash
}

// NewPyramid returns the pyramid over base, whose first node is (level,
// first). First must be a multiple of the widest row's final length, rounded
// up to a power of two.
func NewPyramid(level int, first uint64, base []Hash, holes Holes) *Pyramid {
	p := &Pyramid{level: level, first: first}
	for width := len(base); width > 0; width /= 2 {
		p.rows = append(p.rows, make([]Hash, 0, width))
	}
	holes = holes.Within(first<<level, (first+uint64(len(base)))<<level)
	for _, h := range base {
		p.Append(h, holes)
	}
	return p
}

// Append adds one base node. A hole's hash replaces whatever was computed
// for it, so the nodes that it hides may be given as anything.
func (p *Pyramid) Append(h Hash, holes Holes) {
	for row := 0; ; row++ {
		if row == len(p.rows) {
			p.rows = append(p.rows, nil)
		}
		if len(holes) > 0 {
			level := p.level + row
			n := p.first>>row + uint64(len(p.rows[row]))
			if s, ok := holes.Covering(n << level); ok && s.Level == level {
				h = s.Hash
			} else if ok && s.Level > level {
				h = Hash{}
			}
		}
		p.rows[row] = append(p.rows[row], h)
		width := len(p.rows[row])
		if width%2 == 1 {
			return
		}
		h = Node(p.rows[row][width-2], h)
	}
}

// Row returns the nodes of one level. The caller must not change them.
func (p *Pyramid) Row(level int) []Hash {
	if level < p.level || level-p.level >= len(p.rows) {
		return nil
	}
	row := p.rows[level-p.level]
	return row[:len(row):len(row)]
}

// Hash implements Tree for the nodes that p holds.
func (p *Pyramid) Hash(level int, n uint64) (Hash, error) {
	if row := p.Row(level); row != nil {
		if i := n - p.first>>(level-p.level); i < uint64(len(row)) {
			return row[i], nil
		}
	}
	return Hash{}, ErrBeyond
}
