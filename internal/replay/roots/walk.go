package roots

// applyFew is pass.apply for up to fewWrites.
func (h *hasher) applyFew(w *Window, slot **branch, writes group) *history {
	h.begin()
	h.warm(w, *slot, writes)
	line, _ := h.list(w, slot, writes)
	h.work()
	for _, f := range h.forks {
		f.page.nodes[f.at].hash = h.hashes[f.last]
	}
	for _, v := range h.branches {
		if v.hash = h.hashes[v.last]; v.page != nil {
			h.pages.putBack(v.branch, &h.shelved)
		}
	}
	clear(h.forks)
	clear(h.branches)
	h.forks, h.branches = h.forks[:0], h.branches[:0]
	return h.end(line)
}

// A visitedBranch and a visitedFork have the place of their last hash.
type (
	visitedBranch struct {
		*branch
		last uint32
	}
	visitedFork struct {
		page *page
		at   uint16
		last uint32
	}
)

// A walker is a write on its way down a page.
type walker struct {
	nodes []node
	at    uint16
	word  uint64
}

// warm reads the writes, and the nodes on and beside their paths. It takes them all a level at a time, so that the misses overlap.
func (h *hasher) warm(w *Window, top *branch, writes group) {
	walking, sum := h.walking[:0], h.warmed
	for _, r := range writes.refs {
		if value, _ := w.valueAt(r); value != nil {
			sum += value[0]
		}
		b := top
		for b != nil && b.page == nil && int(b.label.bits/64) == writes.word {
			b = b.child[r.word>>(63-b.label.bits%64)&1]
		}
		if b != nil && b.page != nil && b.page.nodes != nil {
			walking = append(walking, walker{b.page.nodes, b.page.root, r.word})
		}
	}
	defer clear(walking)
	for len(walking) > 0 {
		left := 0
		for _, each := range walking {
			n := &each.nodes[each.at]
			bit := each.word >> (63 - n.label.bits%64) & 1
			next, beside := n.parts.child[bit], &each.nodes[n.parts.child[1-bit]]
			sum += beside.label.bytes[0] + beside.hash[len(Hash{})-1] + n.hash[len(Hash{})-1]
			walking[left] = walker{each.nodes, next, each.word}
			left += oneIf(next != 0) & oneIf(int(n.label.bits/64) == writes.word)
		}
		walking = walking[:left]
	}
	h.warmed = sum
}

// list applies writes to a subtree, but for its hashes, which it owes. It returns those of its top.
func (h *hasher) list(w *Window, slot **branch, writes group) (line timeline, height int) {
	b := *slot
	switch {
	case len(writes.refs) == 0 && b == nil:
		return absent, -1
	case len(writes.refs) == 0:
		return h.constant(h.known(&b.hash)), -1
	case b == nil:
		b = &branch{page: newPage(0)}
		*slot = b
	}
	if p := b.page; p != nil {
		h.pages.use(p, &h.shelved)
		if p.root, line, height = h.listInPage(w, p, p.root, writes); p.root == 0 {
			*slot = nil
		}
	} else {
		before := h.known(&b.hash)
		b = b.forkFor(w, &writes)
		own, sides := writes.split(int(b.label.bits))
		low, lowHeight := h.list(w, &b.child[0], sides[0])
		high, highHeight := h.list(w, &b.child[1], sides[1])
		values, last := h.listValues(w, b.value, own)
		b.setValue(last)
		if left := b.standIn(); left != *slot {
			*slot = left
		}
		height = max(lowHeight, highHeight) + 1
		line = h.merge(h.name(&b.label, b.keys), height, before, values, low, high)
	}
	h.branches = append(h.branches, visitedBranch{b, h.lastPlace()})
	return line, height
}

// listInPage is list for the subtree at a place, which may be 0. It also returns the subtree's new place.
func (h *hasher) listInPage(w *Window, p *page, at uint16, writes group) (_ uint16, _ timeline, height int) {
	top := &p.nodes[at]
	switch {
	case len(writes.refs) > 0:
	case at == 0:
		return 0, absent, -1
	case top.isLeaf():
		return at, h.constant(h.oweLeaf(h.name(&top.label, p.keys), h.known(&top.hash))), 0
	default:
		return at, h.constant(h.known(&top.hash)), -1
	}
	var key label
	var is parts
	var fork uint16
	if at == 0 {
		key = w.labelOf(&writes, w.commonBits(nil, nil, &writes), &p.keys)
	} else if length := w.commonBits(&top.label, p.keys, &writes); length != int(top.label.bits) {
		key = w.labelOf(&writes, length, &p.keys)
		is.child[top.label.bit(p.keys, length)] = at
	} else if key = top.label; top.isLeaf() {
		is.value = at
	} else {
		is, fork = top.parts, at
	}
	own, sides := writes.split(int(key.bits))
	var below [2]timeline
	for side := range below {
		var lower int
		is.child[side], below[side], lower = h.listInPage(w, p, is.child[side], sides[side])
		height = max(height, lower+1)
	}
	values := h.listValuesInPage(w, p, &is.value, &key, own)

	name, before := h.name(&key, p.keys), h.marks[below[0]].place|h.marks[below[1]].place
	if fork != 0 {
		before = h.known(&p.nodes[fork].hash)
	} else if value := h.marks[values].place; value != 0 {
		before = h.oweLeaf(name, value)
	}
	line := h.merge(name, height, before, values, below[0], below[1])

	if oneIf(is.value != 0)+oneIf(is.child[0] != 0)+oneIf(is.child[1] != 0) < 2 {
		p.release(fork)
		return is.value | is.child[0] | is.child[1], line, height
	}
	if fork == 0 {
		fork = p.alloc()
		p.nodes[fork].label = key
	}
	p.nodes[fork].parts = is
	h.forks = append(h.forks, visitedFork{p, fork, h.lastPlace()})
	return fork, line, height
}

// listValues returns the timeline of a value that was first, and the last that it has. Either may be nil.
func (h *hasher) listValues(w *Window, first *Hash, own []ref) (values timeline, last *Hash) {
	if first == nil && len(own) == 0 {
		return absent, nil
	}
	values, last = timeline(len(h.marks)), first
	h.marks = append(h.marks, mark{place: h.known(first)})
	for _, r := range own {
		var from uint32
		last, from = w.valueAt(r)
		if end := len(h.marks) - 1; h.marks[end].from == from {
			h.marks = h.marks[:end]
		}
		h.marks = append(h.marks, mark{h.known(last), from})
	}
	h.marks = append(h.marks, mark{from: never})
	return values, last
}

// listValuesInPage is listValues for the value at a place, which it leaves with the last.
func (h *hasher) listValuesInPage(w *Window, p *page, at *uint16, key *label, own []ref) timeline {
	var first *Hash
	if *at != 0 {
		first = &p.nodes[*at].hash
	}
	values, last := h.listValues(w, first, own)
	switch {
	case last == first:
	case last == nil:
		p.release(*at)
		*at = 0
	case first == nil:
		*at = p.alloc()
		p.nodes[*at] = node{label: *key, hash: *last}
	default:
		*first = *last
	}
	return values
}
