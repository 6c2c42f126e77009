package monitor

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestASourceThatIsAlwaysSlowStillShowsItsCheckpoint(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m := &monitor{pulse: new(Pulse), auditor: audit.Auditor{Setup: audit.Setup{Chain: tt.Found(t, tt.Founding(4, 3, 1))}}}
	e, cosigned := m.auditor.Chain.Current(), time.Now().Truncate(time.Second)
	note := tt.Cosign(tt.Sign(e, tt.NewLog(9, 9).Tree(9)), cosigned, e.Config.Cosigners()...)
	// Opening a source takes two of these questions, one after the other.
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/checkpoint") {
			http.NotFound(w, r)
		} else if sleep.For(r.Context(), staleEvery*6/10) {
			_, _ = w.Write(note.Bytes())
		}
	}))
	defer source.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	times := make(chan time.Time)
	go m.watchCosigned(ctx, source.URL, times)
	select {
	case got := <-times:
		if !got.Equal(cosigned) {
			t.Errorf("got %v, want %v", got, cosigned)
		}
	case <-ctx.Done():
		t.Error("its checkpoint was never seen")
	}
}

func TestSlowClockDelaysNoWarningOfAStoppedRegistry(t *testing.T) {
	for stops, warns := range map[time.Duration]bool{time.Minute: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			var said strings.Builder
			m := new(monitor)
			m.auditor.Log = progress.New(&said)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			times := make(chan time.Time, 1)
			go func() {
				for began := time.Now(); time.Since(began) < stops && sleep.For(ctx, staleEvery); {
					times <- time.Now().Add(time.Hour)
				}
			}()
			if m.warnOfStale(ctx, times); strings.Contains(said.String(), "WARNING") != warns {
				t.Errorf("the registry stops after %v, and the monitor says %q", stops, &said)
			}
		})
	}
}
