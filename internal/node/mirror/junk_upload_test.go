package mirror

import (
	"bufio"
	"bytes"
	"math"
	"net/http"
	"runtime"
	"slices"
	"testing"
)

func TestJunkUploadReadsNoEntries(t *testing.T) {
	const count, size = 200, 32 << 10
	f := setUp(t)
	f.save(slices.Repeat([][]byte{make([]byte, size)}, count)...)
	junk := append(upload{f.signed().Origin, count - 1, count}.append(nil), 0, 0, 0) // an empty entry, and no proof
	// The mirror's upkeep allocates too, but not during every try.
	least := uint64(math.MaxUint64)
	for range 50 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := f.mirror.addEntries(bufio.NewReader(bytes.NewReader(junk)), math.MaxUint64, 0)
		runtime.ReadMemStats(&after)
		wantStatus(t, err, http.StatusUnprocessableEntity)
		if least = min(least, after.TotalAlloc-before.TotalAlloc); least < count*size/4 {
			return
		}
	}
	t.Errorf("an upload of %d bytes took %d bytes of memory", len(junk), least)
}
