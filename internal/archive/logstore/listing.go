package logstore

// Tails lists the chunks that have a tail in dir, as far as that can be read.
func Tails(dir string) []uint64 {
	chunks, _ := listTails(dir)
	return chunks
}
