package exporter

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
)

func TestBatchesComeOutInOrderWhateverTheirSize(t *testing.T) {
	items := make([]int, 20*batchItems+7)
	for i := range items {
		items[i] = i
	}
	format := func(w io.Writer, batch []int) int {
		for _, i := range batch {
			if fmt.Fprintln(w, i); i%5000 == 0 {
				_, _ = w.Write(make([]byte, batchBytes))
			}
		}
		return len(batch)
	}
	var got, want bytes.Buffer
	format(&want, items)
	if n, err := writeAll(&got, slices.Values(items), format); err != nil || n != len(items) || !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("wrote %d items in %d bytes, want %d bytes: %v", n, got.Len(), want.Len(), err)
	}
	reader, closed := io.Pipe()
	_ = reader.Close()
	if _, err := writeAll(closed, slices.Values(items), format); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("a failed write gave %v", err)
	}
}
