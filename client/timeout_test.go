package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestLazyTimeoutEndsAsAnyOtherDoes(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(inner, outer *lazyTimeout, cancelRoot func())
		want error
	}{
		"its time":     {func(_, _ *lazyTimeout, _ func()) { time.Sleep(time.Second) }, context.DeadlineExceeded},
		"its cancel":   {func(inner, _ *lazyTimeout, _ func()) { inner.cancel() }, context.Canceled},
		"its parent's": {func(_, outer *lazyTimeout, _ func()) { outer.cancel() }, context.Canceled},
		"the caller's": {func(_, _ *lazyTimeout, cancelRoot func()) { cancelRoot() }, context.Canceled},
	} {
		for _, awaited := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				root, cancelRoot := context.WithCancel(t.Context())
				defer cancelRoot()
				outer := withLazyTimeout(root, time.Second)
				inner := withLazyTimeout(outer, time.Minute)
				if until, _ := inner.Deadline(); time.Until(until) != time.Second || inner.Err() != nil {
					t.Fatalf("at first it has %s left, and the error %v", time.Until(until), inner.Err())
				}
				if awaited {
					inner.Done()
				}
				c.end(inner, outer, cancelRoot)
				synctest.Wait()
				if err := inner.Err(); !errors.Is(err, c.want) {
					t.Fatalf("ended by %s, awaited %t: %v", name, awaited, err)
				}
				<-inner.Done()
			})
		}
	}
}
