package curve

import "unsafe"

const cacheLine = 64

// touchRows brings the stops' rows into the cache. Go has no prefetch instruction, and
// only among few other instructions do the misses overlap, so each step reads four lines.
// Keep the result, or the compiler drops the reads.
func touchRows[Row any](rows []Row, stops []stop) (sum byte) {
	for _, stop := range stops {
		row := &rows[stop.row]
		bytes := unsafe.Slice((*byte)(unsafe.Pointer(row)), unsafe.Sizeof(*row))
		for ; len(bytes) >= 4*cacheLine; bytes = bytes[4*cacheLine:] {
			sum += bytes[0] + bytes[cacheLine] + bytes[2*cacheLine] + bytes[3*cacheLine]
		}
	}
	return sum
}
