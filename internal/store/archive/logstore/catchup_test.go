package logstore

import (
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

type countedSource struct {
	Source
	entries int
}

func (c *countedSource) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	c.entries += count
	return c.Source.Read(first, count, buf)
}

func TestCatchUpFetchesOnlyWhatTheLogLacks(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1000, chunk + 1} {
		entries := logtest.Tiny(0, 0, size)
		l, src := open(t, filled(t, entries[:size-2])), &countedSource{Source: openCopy(t, filled(t, entries))}
		if err := l.CatchUp(src, uint64(size), logtest.Root(entries), nil); err != nil || src.entries != 2 {
			t.Errorf("it fetched %d entries, and lacked 2: %v", src.entries, err)
		}
		holds(t, l, entries, logtest.Root(entries))
	}
}
