package dense

// A blob is bytes whose layout this package does not know, such as a transfer's or a contact's. They
// are too few to be worth a model each, and a later version of the rules may add more.
//
// It goes as runs of bytes, with the rank of an id after each run, and 0 after the last. Each
// byte is in the column of its kind of blob and its offset, so what all blobs of a kind share costs nothing.
const (
	idLength  = 32
	blobKinds = 32
	offsets   = contexts / blobKinds
	// Runs after the first few share their columns.
	runs = 4
)

// The kinds of blob. Those of operations and of a state's spaces are folded into the rest.
const (
	blobName = iota
	blobItem
	firstFoldedBlob
)

func foldedBlob(n int) int { return firstFoldedBlob + n%(blobKinds-firstFoldedBlob) }

// blob writes b from an offset on, and returns the rank of the first id in it, or 0.
func (e *encoder) blob(kind int, b []byte, from int) (firstID int) {
	for run := 0; ; run++ {
		end, rank := e.nextID(b, from)
		context := kind*runs + min(run, runs-1)
		e.number(partRun, context, uint64(end-from))
		for at := from; at < end; at++ {
			e.symbol(partBlob, kind*offsets+min(at, offsets-1), b[at])
		}
		if e.number(partID, 1+context, uint64(rank)); rank == 0 {
			return firstID
		}
		if from = end + idLength; run == 0 {
			firstID = rank
		}
	}
}

// nextID finds the first id that the prelude lists, or else the end.
func (e *encoder) nextID(b []byte, from int) (at, rank int) {
	for at = from; at+idLength <= len(b); at++ {
		if rank := e.ids.rank(b[at : at+idLength]); rank > 0 {
			return at, rank
		}
	}
	return len(b), 0
}

// blob appends the rest of a blob that begins at b[start].
func (d *decoder) blob(kind int, b []byte, start int) (_ []byte, firstID int) {
	for run := 0; d.goesOn(b); run++ {
		context := kind*runs + min(run, runs-1)
		for n := d.number(partRun, context); n > 0 && d.goesOn(b); n-- {
			b = append(b, d.symbol(partBlob, kind*offsets+min(len(b)-start, offsets-1)))
		}
		rank := d.upTo(partID, 1+context, d.ids.len())
		if rank == 0 {
			break
		}
		if b = append(b, d.ids.at(rank)...); run == 0 {
			firstID = rank
		}
	}
	return b, firstID
}
