package client_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
)

func TestSearchLogFindsAChangeFromAnyStamp(t *testing.T) {
	testenv.Slow(t)
	r, alice := twoManagers(t)
	c := open(t, r.Trust, t.TempDir(), r.URL())
	var changes []*entry.Change
	var indexes []uint64
	for i := range 70 {
		change := r.Change(assignment(alice, fmt.Sprintf("10.1.%d.0/24", i)), "ALICE")
		r.Pad(1 + i%7)
		changes, indexes = append(changes, change), append(indexes, uint64(r.View().Tree.N))
		r.Forge(change, change)
		head := must(c.Refresh(t.Context()))
		for _, j := range []int{i, i / 2, 0} {
			if got := must(c.SearchLog(t.Context(), head, changes[j], head.Tree.Size)); !slices.Equal(got, indexes[j:j+1]) {
				t.Fatalf("from %d, of %d entries, it found %v", changes[j].Stamp.Seen, head.Tree.Size, got)
			}
		}
	}
}

func TestTilesOfTheLargestEntriesDoNotStopASearchOfTheLog(t *testing.T) {
	r, alice := twoManagers(t)
	change := r.Change(assignment(alice, "10.1.0.0/24"), "ALICE")
	r.PadWith(512, make([]byte, entry.MaxSize))
	index := uint64(r.View().Tree.N)
	r.Forge(change, change)
	c := open(t, r.Trust, t.TempDir(), r.URL())
	head := must(c.Refresh(t.Context()))
	got, err := c.SearchLog(t.Context(), head, change, head.Tree.Size)
	if err != nil || !slices.Equal(got, []uint64{index}) {
		t.Errorf("it found %v: %v", got, err)
	}
}

func TestASearchOfTheLogKeepsWhatItReadBeforeATileThatTookTooLong(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, alice := twoManagers(t)
	change := r.Change(assignment(alice, "10.1.0.0/24"), "ALICE")
	index := uint64(r.View().Tree.N)
	r.Forge(change, change)
	r.Pad(4 * 256)
	firstRun, stop := context.WithTimeout(t.Context(), 12*time.Second)
	defer stop()
	var firstAsked atomic.Int32
	slow := proxy(t, r.URL(), func(q *http.Request, forward func() (int, []byte)) (int, []byte) {
		if strings.HasSuffix(q.URL.Path, "/entries/002") {
			<-firstRun.Done()
			return http.StatusBadGateway, nil
		}
		return forward()
	})
	quick := proxy(t, r.URL(), func(q *http.Request, forward func() (int, []byte)) (int, []byte) {
		if strings.HasSuffix(q.URL.Path, "/entries/000") {
			firstAsked.Add(1)
		}
		return forward()
	})
	dir := t.TempDir()
	c := open(t, r.Trust, dir, slow)
	head := must(c.Refresh(t.Context()))
	if _, err := c.SearchLog(firstRun, head, change, head.Tree.Size); err == nil {
		t.Fatal("the search ended without one of the tiles")
	}
	c = open(t, r.Trust, dir, quick)
	got := must(c.SearchLog(t.Context(), head, change, head.Tree.Size))
	if !slices.Equal(got, []uint64{index}) || firstAsked.Load() > 0 {
		t.Errorf("the second run found %v, and read the first tile %d times", got, firstAsked.Load())
	}
	if got := must(c.SearchLog(t.Context(), head, change, index)); len(got) > 0 {
		t.Errorf("below entry %d it found %v", index, got)
	}
}
