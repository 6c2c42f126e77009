package replica

import (
	"io/fs"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFullDiskExcusesOldAnswers(t *testing.T) {
	for fault, want := range map[error]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.EFBIG: true, syscall.EROFS: false, syscall.EIO: false} {
		synctest.Test(t, func(t *testing.T) {
			var hangs atomic.Bool
			disk := &roomProbe{write: func() error {
				if hangs.Load() {
					<-t.Context().Done()
				}
				return &fs.PathError{Err: fault}
			}}
			after := func(seconds int) (full bool) {
				for range seconds {
					full = disk.isFull()
					time.Sleep(time.Second)
				}
				return full
			}
			if after(10) != want {
				t.Errorf("%q counts as a full disk: %t", fault, !want)
			}
			if hangs.Store(true); after(10) {
				t.Error("a disk that hangs counts as full")
			}
		})
	}
}

func TestFencesWarningWaitsForNoDisk(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	r := g.detach(0)
	order := g.chain.Current().Fence("an intruder")
	order.Sign(trusteeKey)
	_, err := r.cosigners.Fence(t.Context(), g.chain.Current().Config.Mirrors.Members[0], g.chain, order)
	check(t, err)
	r.fence.log = slog.New(slog.DiscardHandler)
	r.fence.write = func(string, []byte, fs.FileMode) error { <-t.Context().Done(); return nil }
	r.published.Store(&publication{next: newRelay()}) // long ago
	go r.fence.run(t.Context())
	g.eventually("answers carry the warning", func() bool { return r.view.Load().Fence != nil })
}
