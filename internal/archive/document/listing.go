package document

// Segments lists the segments that have a pack, as far as the directory can be read.
func (d *Dir) Segments() []uint64 {
	packs, _ := d.packs()
	return packs
}
