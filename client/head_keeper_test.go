package client

import (
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A call that is handed a head must find it, or a later one, as the floor of its next call.
func TestNoHeadIsHandedOutBeforeItIsTheFloor(t *testing.T) {
	testenv.Slow(t)
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 3))
	headAt := func(size uint64) *Head {
		return &Head{Verified: &trust.Verified{Number: checkpoint.Number{Epoch: 1, Size: size}}, chain: chain}
	}
	k := &headKeeper{moved: func(bool) {}}
	k.setNewest(headAt(1))
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		for size := uint64(2); size < 1_000_000; size++ {
			k.setNewest(headAt(size))
		}
	}()
	early := 0
	for !done.Load() {
		next := checkpoint.Number{Epoch: 1, Size: k.newest.Load().Number.Size + 1}
		if h := k.recent.find(next, -1<<62); h != nil && k.newest.Load().Number.Less(h.Number) {
			early++
		}
	}
	if early > 0 {
		t.Errorf("%d times a head was handed out while the floor was older", early)
	}
}

func TestALateFenceOfAnEarlierEpochDoesNotHideTheLatest(t *testing.T) {
	k := new(headKeeper)
	k.noteFence(&trust.Fence{Epoch: 2})
	k.noteFence(&trust.Fence{Epoch: 1})
	if k.fenceOf(&Head{Verified: &trust.Verified{Number: checkpoint.Number{Epoch: 2}}}) == nil {
		t.Error("answers of the fenced epoch no longer say so")
	}
}
