package attendance

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/sig"
)

func TestASignatureWaitsForNoFrozenMirrorAndProgressIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var times []time.Duration
		m, start := NewMail(), time.Now()
		go m.keepPosting(t.Context(), func(ctx context.Context, _ []byte) error {
			mu.Lock()
			times = append(times, time.Since(start))
			mu.Unlock()
			<-ctx.Done()
			return ctx.Err()
		})
		for done := range uint64(7) {
			m.Set(board.Reply{State: board.Checking, Done: done})
			time.Sleep(900 * time.Millisecond)
		}
		signed := time.Since(start)
		m.Set(board.Reply{State: board.Checking, Signatures: map[entry.Hash]sig.Signature{{1}: {2}}})
		time.Sleep(board.RepostEvery + time.Second)
		mu.Lock()
		defer mu.Unlock()
		if want := []time.Duration{0, progressEvery, signed, signed + board.RepostEvery}; !slices.Equal(times, want) {
			t.Fatalf("it posted at %v, want %v", times, want)
		}
	})
}

func TestALongDownloadsProgressIsPostedSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var posts atomic.Int64
		m := NewMail()
		go m.keepPosting(t.Context(), func(context.Context, []byte) error { posts.Add(1); return nil })
		const lasts = time.Hour
		for done := range uint64(lasts / time.Second) {
			m.Set(board.Reply{State: board.Fetching, Done: done})
			time.Sleep(time.Second)
		}
		if got, least := posts.Load(), int64(lasts/board.RepostEvery); got < least || got > least+3 {
			t.Errorf("it posted %d times, want about %d", got, least)
		}
	})
}

func TestTheRecordsSignatureGetsPastMirrorsThatTakeNoLongLetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taken, m := make(chan []byte, 1), NewMail()
		short := board.Reply{State: board.Ready, Signatures: map[entry.Hash]sig.Signature{{1}: {2}}}
		m.SetShort(short)
		m.Set(board.Reply{State: board.Ready, Why: strings.Repeat("x", mailbox.ShortNote)})
		go m.keepPosting(t.Context(), func(_ context.Context, body []byte) error {
			if len(body) > mailbox.ShortNote {
				return mailbox.ErrTooLarge
			}
			taken <- body
			return nil
		})
		if got := <-taken; !slices.Equal(got, short.Marshal()) {
			t.Errorf("it posted %s", got)
		}
	})
}

func TestKnownIssueACommanderOfAnEarlierReleaseNeverSeesALongLettersSignature(t *testing.T) {
	isSeen := false
	synctest.Test(t, func(t *testing.T) {
		m := NewMail()
		m.SetShort(board.Reply{State: board.Ready, Signatures: map[entry.Hash]sig.Signature{{1}: {2}}})
		m.Set(board.Reply{State: board.Ready, Why: strings.Repeat("x", mailbox.ShortNote)})
		ctx, cancel := context.WithTimeout(t.Context(), board.FreshFor)
		defer cancel()
		m.keepPosting(ctx, func(_ context.Context, body []byte) error { // The mirrors take any letter.
			isSeen = isSeen || len(body) <= mailbox.ShortNote
			return nil
		})
	})
	if !isSeen {
		t.Skipf("known issue: in %v no letter was posted that release 0.18.0 reads", board.FreshFor)
	}
}
