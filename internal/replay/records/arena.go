package records

import "slices"

const (
	// unitSize is what a block is rounded up to.
	unitSize  = 16
	pageUnits = 1 << 13
	// mostUnits is the longest block that is cut from a page.
	mostUnits = 128
	isLarge   = 1 << 31
)

// An arena holds blocks of bytes. There are millions, so they are named by small numbers, and the
// garbage collector never sees them. A small block does not know its size: its owner gives the
// same one each time. For a large one, any large size will do.
type arena struct {
	pages [][]byte
	// spare are the pages of no class.
	spare []uint32
	// classes are by their blocks' units. The first has only the large blocks to reuse.
	classes [mostUnits + 1]class
	// freeUnits is the size of all the small blocks to reuse.
	freeUnits  int
	large      [][]byte
	largeBytes int64
}

// A class has pages that are cut into blocks of one size.
type class struct{ pages, free []uint32 }

func (a *arena) memory() int64 { return int64(len(a.pages))*pageUnits*unitSize + a.largeBytes }

// clone returns an arena with the same blocks under the same numbers.
func (a *arena) clone() arena {
	c := *a
	c.pages, c.spare, c.large, c.largeBytes = slices.Clone(a.pages), slices.Clone(a.spare), slices.Clone(a.large), 0
	for i, page := range c.pages {
		c.pages[i] = slices.Clone(page)
	}
	for i, class := range c.classes {
		c.classes[i].pages, c.classes[i].free = slices.Clone(class.pages), slices.Clone(class.free)
	}
	for i, block := range c.large {
		c.large[i] = slices.Clone(block)
		c.largeBytes += int64(cap(c.large[i]))
	}
	return c
}

func unitsOf(size int) int { return (size + unitSize - 1) / unitSize }

func pop(list *[]uint32) uint32 {
	last := (*list)[len(*list)-1]
	*list = (*list)[:len(*list)-1]
	return last
}

// alloc returns a block of size bytes, which hold anything.
func (a *arena) alloc(size int) uint32 {
	units := unitsOf(size)
	if units > mostUnits {
		return a.allocLarge(size)
	}
	c := &a.classes[units]
	if len(c.free) == 0 {
		a.addPage(c, units)
	}
	a.freeUnits -= units
	return pop(&c.free)
}

func (a *arena) allocLarge(size int) uint32 {
	free := &a.classes[0].free
	if len(*free) == 0 {
		*free, a.large = append(*free, uint32(len(a.large))), append(a.large, nil)
	}
	block := pop(free)
	a.large[block] = slices.Grow([]byte(nil), size)[:size]
	a.largeBytes += int64(cap(a.large[block]))
	return isLarge | block
}

func (a *arena) addPage(c *class, units int) {
	if len(a.spare) == 0 {
		a.spare, a.pages = append(a.spare, uint32(len(a.pages))), append(a.pages, make([]byte, pageUnits*unitSize))
	}
	page := pop(&a.spare)
	c.pages = append(c.pages, page)
	for n := pageUnits/units - 1; n >= 0; n-- {
		c.free = append(c.free, page*pageUnits+uint32(n*units))
		a.freeUnits += units
	}
}

func (a *arena) release(block uint32, size int) {
	switch units := unitsOf(size); {
	case units > mostUnits:
		block &^= isLarge
		a.largeBytes -= int64(cap(a.large[block]))
		a.large[block], a.classes[0].free = nil, append(a.classes[0].free, block)
	case units > 0:
		a.classes[units].free = append(a.classes[units].free, block)
		a.freeUnits += units
	}
}

// resize returns a block for another size, which is the same block if that will do.
func (a *arena) resize(block uint32, was, is int) uint32 {
	if unitsOf(was) == unitsOf(is) && unitsOf(is) <= mostUnits {
		return block
	}
	if b := a.bytes(block, was); block&isLarge != 0 && unitsOf(is) > mostUnits && is <= cap(b) && is > cap(b)/2 {
		a.large[block&^isLarge] = b[:is]
		return block
	}
	a.release(block, was)
	if is == 0 {
		return 0
	}
	return a.alloc(is)
}

// bytes returns a block. Its capacity may reach into the next, which can be read but not written.
func (a *arena) bytes(block uint32, size int) []byte {
	switch {
	case size == 0:
		return nil
	case block&isLarge != 0:
		return a.large[block&^isLarge]
	}
	return a.pages[block/pageUnits][block%pageUnits*unitSize:][:size]
}

// isWasteful reports whether compact is worth a pass over the records. Records tend
// to grow, and so leave blocks behind of sizes that few others need any longer.
func (a *arena) isWasteful() bool {
	unavoidable := 0 // pages: one of each class in use
	for i := range a.classes {
		unavoidable += min(1, len(a.classes[i].pages))
	}
	return a.freeUnits > (len(a.pages)/32+unavoidable)*pageUnits
}

// compact empties as many pages of each class as its free blocks allow, for any class to use.
// records must own all the blocks.
func (a *arena) compact(records []record) {
	emptied := make([]bool, len(a.pages))
	for units := 1; units <= mostUnits; units++ {
		c := &a.classes[units]
		free := len(c.free)
		for range free / (pageUnits / units) {
			page := pop(&c.pages)
			emptied[page], a.spare = true, append(a.spare, page)
		}
		c.free = slices.Clone(slices.DeleteFunc(c.free, func(block uint32) bool { return emptied[block/pageUnits] }))
		a.freeUnits -= (free - len(c.free)) * units
	}
	for i := range records {
		if r := &records[i]; r.packed&isLarge == 0 && emptied[r.packed/pageUnits] && r.size > 0 {
			size := int(r.size)
			block := a.alloc(size) // enough are free, so this takes no page
			copy(a.bytes(block, size), a.bytes(r.packed, size))
			r.packed = block
		}
	}
}
