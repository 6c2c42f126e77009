package worker

import (
	"errors"
	"testing"

	"meridian.example/cadastre/internal/replay/worker/wire"
)

func TestPlaceholdersAreFilledOnlyFromTheScanThatMadeThem(t *testing.T) {
	for _, room := range []int64{0, 1 << 20} {
		k := &keeper{dir: t.TempDir(), room: room}
		defer k.close()
		values, err := k.keep([]byte("the first value|and the second"))
		if err != nil {
			t.Fatal(err)
		}
		s := &session{briefing: briefing{Self: 0}, workers: make([]link, 1), board: newBoard(1)}
		s.scanned = map[int][]shardPart{0: {{values: values, digest: [32]byte{1}}}}
		s.board.post(news{Number: 1, Holders: []byte{1}})
		h := &hostedShard{session: s, digests: [][32]byte{{1}}}
		first, second := make([]byte, 15), make([]byte, 14)
		blanks := []wire.Blank{{Location: 16, Bytes: second}, {Location: 0, Bytes: first}}
		if err := h.fill(t.Context(), blanks); err != nil || string(first) != "the first value" || string(second) != "and the second" {
			t.Errorf("got %q and %q: %v", first, second, err)
		}
		h.digests[0][0]++
		if err := h.fill(t.Context(), blanks); !errors.Is(err, errOtherValues) {
			t.Errorf("the values of another scan give %v", err)
		}
	}
}
