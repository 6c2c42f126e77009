package codec

// AppendEntries appends entries of the log, of which nil ones are holes.
func AppendEntries(b []byte, entries [][]byte) []byte {
	for _, e := range entries {
		b = AppendBytes(AppendBool(b, e != nil), e)
	}
	return b
}

// ReadEntries reads what AppendEntries appended. The entries alias b.
func ReadEntries(b []byte) (entries [][]byte, err error) {
	r := NewReader(b)
	for r.Len() > 0 {
		held, e := r.Bool(), r.Bytes()
		if !held {
			e = nil
		} else if e == nil {
			e = []byte{}
		}
		entries = append(entries, e)
	}
	return entries, r.Finish()
}
