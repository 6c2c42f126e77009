package sources

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

func TestACheckWithNoRoomForTheLogGoesOnFromItsStopover(t *testing.T) {
	testenv.Slow(t)
	t.Setenv(owncopy.LimitVariable, "1B")
	s := newBoardScene(t)
	older := s.made[olderBase]

	for name, c := range map[string]struct {
		void  rules.Void
		start uint64
	}{"from the first entry": {s.early, 0}, "from a base": {s.middle, olderBase}} {
		t.Run("when it is killed after each, "+name, func(t *testing.T) {
			unbroken, l := s.laptop(t, older), s.laptop(t, older)
			want := unbroken.check(unbroken.trustee(c.void))
			reached := c.start
			for reached < 4*chunk {
				reached = l.killAtStopover(reached, c.void)
			}
			l.spoil = l.refusingBefore(reached)
			l.wantSame(l.check(l.trustee(c.void)), want, reached)
			if left := l.stopovers("*"); len(left) > 0 {
				t.Errorf("the saved progress leaves %v", left)
			}
		})
	}
	t.Run("when its link fails", func(t *testing.T) {
		unbroken, l := s.laptop(t), s.laptop(t)
		want := unbroken.check(unbroken.trustee(s.early))
		// The node still gives hashes, so the replay runs to the end without the entries.
		l.spoil = func(_ string, reply []byte) []byte {
			if bytes.Contains(reply, l.log[3*chunk+1000][1:]) {
				return nil
			}
			return reply
		}
		a := l.trustee(s.early)
		a.Learn(t.Context())
		if len(must(a.CatchUp(t.Context())).Holes) == 0 {
			t.Fatal("no entry was out of reach")
		}
		l.reconnect()
		reached := l.lastStopover()
		l.spoil, a.Sources = l.refusingBefore(reached), l.trustee().Sources
		r := must(a.CatchUp(t.Context()))
		r.AddAccount(t.Context())
		if l.wantSame(r.Findings, want, reached); reached == 0 || reached > 3*chunk {
			t.Errorf("its last stopover was at entry %d", reached)
		}
	})
	t.Run("even if half of it is damaged, but not under another ruling", func(t *testing.T) {
		l := s.laptop(t)
		var reached uint64
		for reached < 2*chunk {
			reached = l.killAtStopover(reached, s.early)
		}
		ok(os.Truncate(l.stopovers("*.unruled")[0], 500))
		for i, void := range []rules.Void{s.early, s.middle} {
			a := l.trustee(void)
			a.Learn(t.Context())
			if f := must(a.CatchUp(t.Context())).Findings; !l.isTrue(f) || (f.Resumed == reached) != (i == 0) {
				t.Errorf("under the ruling on entry %d it goes on from entry %d, and has true roots: %t", void.Index, f.Resumed, l.isTrue(f))
			}
		}
	})
}

func TestAFirstAuditThatIsInterruptedGoesOnFromItsStopover(t *testing.T) {
	testenv.Slow(t)
	s := newBoardScene(t)
	operator := func(l *laptop) *audit.Auditor {
		a := l.trustee()
		a.Purpose, a.Bases = audit.ForOperator, nil
		return a
	}
	unbroken, l := s.laptop(t), s.laptop(t)
	want := must(operator(unbroken).Run(t.Context()))

	killed := operator(l)
	killed.StopsEvery = time.Nanosecond
	killed.Learn(t.Context())
	must(killed.Examine(t.Context(), must(killed.SavedHead(t.Context())), nil)) // It saves no progress.
	reached := l.lastStopover()
	got := must(operator(l).Run(t.Context()))
	isSame := l.isTrue(got.Findings) && reflect.DeepEqual(got.Findings.Quarantine, want.Findings.Quarantine)
	if left := l.stopovers("*"); reached == 0 || got.Findings.Resumed != reached || !isSame || len(left) > 0 {
		t.Errorf("after a stopover at entry %d it goes on from %d, finds what an unbroken audit does: %t, and leaves %v", reached, got.Findings.Resumed, isSame, left)
	}
}

func (l *laptop) stopovers(suffix string) []string {
	name := workdir.StopoverFile + "-" + suffix
	return append(must(filepath.Glob(filepath.Join(l.dir, name))), must(filepath.Glob(filepath.Join(l.dir, workdir.FromBaseDir, "*", name)))...)
}

func (l *laptop) lastStopover() (size uint64) {
	for _, file := range l.stopovers("*[0-9]") {
		size = max(size, must(strconv.ParseUint(file[strings.LastIndexByte(file, '-')+1:], 10, 64)))
	}
	return size
}

// refusingBefore returns a spoil that fails the test if a chunk before some entry is fetched.
func (l *laptop) refusingBefore(reached uint64) func(string, []byte) []byte {
	return func(_ string, reply []byte) []byte {
		for n := range reached / chunk {
			if len(reply) > chunkBytes/2 && bytes.Contains(reply, l.log[(n+1)*chunk-1][1:]) {
				l.t.Errorf("chunk %d is fetched again, by a check that had got to entry %d", n, reached)
			}
		}
		return reply
	}
}

// killAtStopover runs a check until it has a later one than this, and returns its last.
func (l *laptop) killAtStopover(reached uint64, void rules.Void) uint64 {
	ctx, kill := context.WithCancel(l.t.Context())
	l.spoil = l.refusingBefore(reached)
	var watching sync.WaitGroup
	watching.Go(func() {
		defer kill()
		for l.lastStopover() <= reached && sleep.For(ctx, time.Millisecond) {
		}
	})
	a := l.trustee(void)
	a.Learn(ctx)
	_, err := a.CatchUp(ctx) // It saves no progress, however far it gets.
	kill()
	watching.Wait()
	if l.reconnect(); l.lastStopover() <= reached {
		l.t.Fatalf("it made no stopover after entry %d: %v", reached, err)
	}
	return l.lastStopover()
}

func (l *laptop) wantSame(got, want *findings.Findings, resumed uint64) {
	l.t.Helper()
	sameLists := reflect.DeepEqual([]any{got.Quarantine, got.Irregular, got.Revived}, []any{want.Quarantine, want.Irregular, want.Revived})
	if !l.isTrue(got) || !sameLists || got.Resumed != resumed || got.BaseSize() != want.BaseSize() {
		l.t.Errorf("it went on from entry %d, has true roots: %t, and lists what an unbroken check does: %t", got.Resumed, l.isTrue(got), sameLists)
	}
}
