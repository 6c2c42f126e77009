package client

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/durable"
)

func TestATurnIsAwaitedOnlyWhileItsHolderRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := Pending{dir: t.TempDir(), patience: 15 * time.Second}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		end, err := p.TakeTurn(ctx, func() {})
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Minute, end)
		if end, err = p.TakeTurn(ctx, func() {}); err != nil {
			t.Fatalf("behind a slow run: %v", err)
		}
		end()

		stopped, err := durable.Lock(p.dir)
		if err != nil {
			t.Fatal(err)
		}
		defer stopped.Close()
		if _, err := p.TakeTurn(ctx, func() {}); err == nil || ctx.Err() != nil {
			t.Errorf("behind a stopped run: %v", err)
		}

		go func() { // as other commands do by noting their changes
			for {
				select {
				case now := <-time.After(10 * time.Second):
					_ = os.Chtimes(p.dir, now, now)
				case <-ctx.Done():
					return
				}
			}
		}()
		if _, err := p.TakeTurn(ctx, func() {}); err == nil || ctx.Err() != nil {
			t.Errorf("behind a stopped run, while others write: %v", err)
		}
	})
}
