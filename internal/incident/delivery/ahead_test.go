package delivery

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/statefile"
	"meridian.example/cadastre/internal/store/statetest"
	"meridian.example/cadastre/state"
)

// mustHold waits for the replica's seed, and reports whether its state file is an earlier state with patches.
func (w waiter) mustHold(t *testing.T, want *state.State) (patched bool) {
	t.Helper()
	loaded := <-w.loaded
	f, err := os.Open(archive.StatePath(w.seed))
	check(t, err)
	defer f.Close()
	var loader state.Loader
	stored, err := loader.Read(f)
	if err != nil || stored.Root() != want.Root() || loaded.Root() != want.Root() {
		t.Fatalf("%s has another state (%v)", w.Addr, err)
	}
	return loader.Patched > 0
}

func deliver(t *testing.T, sender *Sender, s *state.State) {
	t.Helper()
	sender.Prepare(t.Context(), s)
	if missed := sender.Finish(t.Context(), writeSeed(t, s), s.Root()); missed != nil {
		t.Fatal("missed", missed)
	}
}

func TestPreparedReplicasGetOnlyWhatChangedEvenFromALaterRun(t *testing.T) {
	audited, prepared, late := statetest.New(2000), wait(t), wait(t)
	first := send(t, logKey, prepared.Member)
	first.Prepare(t.Context(), audited)
	if first.Wait(); archive.Exists(prepared.seed) {
		t.Error("an audited state was taken for a seed")
	}
	fenced := statetest.Edited(audited, 100, 50)
	second, recovered := send(t, logKey, prepared.Member, late.Member), statetest.Edited(fenced, 1990, 20)
	first.Prepare(t.Context(), fenced)
	first.Wait()
	deliver(t, second, recovered)
	if !prepared.mustHold(t, recovered) || late.mustHold(t, recovered) {
		t.Error("only the replica that held nothing should get the whole")
	}
}

func TestAPreparedReplicaThatRestartsKeepsItsState(t *testing.T) {
	audited, seed := statetest.New(200), filepath.Join(t.TempDir(), "seed")
	check(t, errors.Join(os.Mkdir(seed+".incoming", 0o700), statefile.New(archive.StatePath(seed+".incoming")).Save(audited)))
	w, recovered := waitAt(t, seed), statetest.Edited(audited, 5, 1)
	if deliver(t, send(t, logKey, w.Member), recovered); !w.mustHold(t, recovered) {
		t.Error("it got the whole again")
	}
}

func TestAHintChangesOnlyWhatIsSent(t *testing.T) {
	recovered := statetest.New(6000)
	damaged := writeSeed(t, recovered)
	check(t, os.Truncate(archive.StatePath(damaged), 100_000))
	for name, c := range map[string]struct {
		suspect string
		used    bool
	}{
		"with forgeries": {writeSeed(t, statetest.Edited(recovered, 5990, 30)), true},
		"all false":      {writeSeed(t, statetest.Edited(recovered, 0, 7000)), false},
		"damaged":        {damaged, false},
		"absent":         {"https://mirror.invalid", false},
	} {
		w := wait(t)
		sender := send(t, logKey, w.Member)
		sender.Hint(t.Context(), []string{c.suspect}, nil)
		sender.Wait()
		if deliver(t, sender, recovered); w.mustHold(t, recovered) != c.used {
			t.Errorf("a hint %s: want used to be %v", name, c.used)
		}
	}
}

func TestAHintMayComeFromElsewhere(t *testing.T) {
	recovered, w := statetest.New(6000), wait(t)
	sender := send(t, logKey, w.Member)
	sender.Hint(t.Context(), []string{t.TempDir()}, func(_ context.Context, to io.Writer) error {
		return statetest.Edited(recovered, 5990, 30).WriteSnapshot(to)
	})
	sender.Wait()
	if deliver(t, sender, recovered); !w.mustHold(t, recovered) {
		t.Error("it was not used")
	}
}

func TestNoDifferencesAreSentAgainstAFalseHint(t *testing.T) {
	recovered, w := statetest.New(6000), wait(t)
	var said strings.Builder
	sender := NewSender(t.Context(), logKey, []peer.Member{w.Member}, progress.New(&said))
	sender.Hint(t.Context(), []string{writeSeed(t, statetest.Edited(recovered, 0, 4000))}, nil)
	sender.Wait()
	deliver(t, sender, recovered)
	if w.mustHold(t, recovered) || !strings.Contains(said.String(), "after 0 bytes of differences: "+errTooDifferent.Error()) {
		t.Errorf("the hint was not refused at once:\n%s", &said)
	}
}

func TestAFetchFailsWhenItsSenderGoes(t *testing.T) {
	replica, sender := net.Pipe()
	check(t, sender.Close())
	f := &frames{conn: replica}
	if _, err := state.NewFetcher(state.Empty()).Fetch(context.Background(), [32]byte{1}, f.asker()); err == nil {
		t.Error("it got a state")
	}
}
