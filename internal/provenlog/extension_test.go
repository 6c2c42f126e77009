package provenlog

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A spoiledLog gives another entry, or none, at one index.
type spoiledLog struct {
	logstore.Source
	at   uint64
	with []byte
}

func (l spoiledLog) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	entries, err := l.Source.Read(first, count, buf)
	if l.at >= first {
		entries[l.at-first] = l.with
	}
	return entries, err
}

func TestAnExtensionKeepsTheTrueTilesOfAReadThatFails(t *testing.T) {
	const size = 20_000
	logOf := func(format string) (*logstore.Log, [][]byte) {
		log, err := logstore.Open(t.TempDir(), logstore.Options{})
		logtest.Must(t, err)
		t.Cleanup(func() { _ = log.Close() })
		entries := make([][]byte, size)
		for i := range entries {
			entries[i] = fmt.Appendf(nil, format, i)
		}
		logtest.Must(t, log.Append(entries))
		return log, entries
	}
	log, all := logOf("entry %d")
	other, _ := logOf("forgery %d")
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		first, end := random.Uint64N(1000)&^(seed%2*255), size-random.Uint64N(1000)
		edge, err := merkle.EdgeOf(log, 0, first)
		logtest.Must(t, err)
		root, err := log.Root(end)
		logtest.Must(t, err)
		x := NewExtension(edge, checkpoint.Tree{Size: end, Root: root}, segment.MaxHeld)
		holds := func(want uint64) {
			t.Helper()
			if got, whole := x.Entries(); whole != (want == end) || uint64(len(got)) != want-first || len(got) > 0 && !reflect.DeepEqual(got, all[first:want]) {
				t.Fatalf("seed %d: it has %d entries from %d on, and should have the true ones up to %d", seed, len(got), first, want)
			}
		}
		x.Read(other)
		holds(first)
		for _, with := range [][]byte{nil, []byte("a forgery")} {
			got, _ := x.Entries()
			at := first + uint64(len(got)) + 1000 + random.Uint64N(5000)
			x.Read(spoiledLog{log, at, with})
			holds(at - at%segment.TileSize)
		}
		x.Read(log)
		holds(end)
	}
}
