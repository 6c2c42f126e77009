package server_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive"
)

func TestRoundsHaveTheNewEntriesUnlessThoseAreTooLarge(t *testing.T) {
	r := servertest.New(t)
	feed := archive.NewRemote(r.URL(), nil, nil)
	roundsAfter := func(size int64) api.Rounds {
		path := fmt.Sprintf("%s?after=%d&cosigned=%d", api.PathRounds, size, int64(1)<<33)
		return must(api.ParseRounds(must(feed.Get(t.Context(), path, 1<<20))))
	}
	before, fed := r.View(), make(chan api.Rounds)
	go func() {
		rounds := roundsAfter(before.Tree.N)
		for bytes.Equal(rounds.Checkpoint, before.Checkpoint) {
			rounds = roundsAfter(before.Tree.N)
		}
		fed <- rounds
	}()
	r.Pad(300)
	rounds, now := <-fed, r.View()
	if want := must(r.Entries(before.Tree.N, int(now.Tree.N-before.Tree.N))); !bytes.Equal(rounds.Checkpoint, now.Checkpoint) || !slices.EqualFunc(rounds.Entries, want, bytes.Equal) {
		t.Errorf("it gave %d entries, want %d, under:\n%s", len(rounds.Entries), len(want), rounds.Checkpoint)
	}

	const large = 1 << 15
	r.PadWith(api.MaxRoundsBytes/large+1, make([]byte, large))
	if rounds := roundsAfter(now.Tree.N); len(rounds.Entries) > 0 || !bytes.Equal(rounds.Checkpoint, r.View().Checkpoint) {
		t.Errorf("it gave %d large entries, under:\n%s", len(rounds.Entries), rounds.Checkpoint)
	}
}
