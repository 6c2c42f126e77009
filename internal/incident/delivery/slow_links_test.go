package delivery

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/statetest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/state"
)

// An incident is a state and a seed before a fence, and both a little later.
type incident struct {
	audited, recovered *state.State
	early, seed        string
	// bytes is the size of the state and the other files, neither of which compresses.
	bytes int
}

const tailName = "log/0000000.tail"

func newIncident(t *testing.T) incident {
	testenv.Slow(t)
	audited := someState(t, 1)
	i := incident{audited: audited, recovered: statetest.Edited(audited, 0, 3)}
	i.early, i.seed = writeSeed(t, state.Empty()), writeSeed(t, i.recovered)
	tail := make([]byte, 5<<20+1000)
	_, _ = rand.NewChaCha8([32]byte{2}).Read(tail)
	check(t, os.WriteFile(filepath.Join(i.early, tailName), tail[:len(tail)-500], 0o644))
	check(t, os.WriteFile(filepath.Join(i.seed, tailName), tail, 0o644))
	info, err := os.Stat(archive.StatePath(i.seed))
	check(t, err)
	i.bytes = int(info.Size()) + len(tail)
	return i
}

// prepare is what comes before the fence.
func (i incident) prepare(n *network) *Sender {
	sender := n.newSender()
	sender.Prepare(n.Context(), i.audited)
	sender.PrepareFiles(n.Context(), i.early)
	sender.WaitForMost()
	return sender
}

func (i incident) finish(n *network, sender *Sender) {
	n.Helper()
	if missed := sender.Finish(n.Context(), i.seed, i.recovered.Root()); missed != nil {
		n.Fatal("missed", missed)
	}
	want, err := os.ReadFile(filepath.Join(i.seed, tailName))
	check(n.T, err)
	for number, m := range n.replicas {
		if got, _ := os.ReadFile(filepath.Join(m.Seed, tailName)); !bytes.Equal(got, want) || m.delivered.Root() != i.recovered.Root() {
			n.Errorf("replica %d has another seed", number)
		}
	}
}

// fewBytes is what may cross the sender's link with writes stopped: a block or two, and five short lists.
const fewBytes = 200 << 10

func TestOverANarrowUplinkAllCrossesOnceAndBeforeTheFence(t *testing.T) {
	i := newIncident(t)
	for _, mbit := range []int{1, 10} {
		inNetwork(t, func(n *network) {
			n.sender.out.mbit = mbit
			sender := i.prepare(n)
			before := n.sender.out.takeCount()
			sender.Prepare(n.Context(), i.recovered)
			i.finish(n, sender)
			if after := n.sender.out.takeCount(); before > i.bytes*11/10 || after > fewBytes {
				n.Errorf("at %d Mbit/s, of %d bytes, %d crossed before the fence and %d after it", mbit, i.bytes, before, after)
			}
		})
	}
}

func TestOneSlowReplicaHoldsUpNeitherTheFenceNorTheOthers(t *testing.T) {
	i := newIncident(t)
	for slow := range 2 { // the first is given the first piece to pass on
		inNetwork(t, func(n *network) {
			n.replicas[4*slow].in.mbit = 4
			began := time.Now()
			sender := i.prepare(n)
			fenced := time.Now()
			sender.Prepare(n.Context(), i.recovered)
			sender.StartSeed(n.Context(), i.seed, i.recovered.Root())
			sender.WaitForMost()
			if ahead, stop := fenced.Sub(began), time.Since(fenced); n.seeded() != 4 || ahead > 5*time.Second || stop > 0 {
				n.Errorf("the fence waited %v, and %v later %d replicas have the seed", ahead, stop, n.seeded())
			}
			i.finish(n, sender)
			if got := n.replicas[4*slow].in.takeCount(); got > i.bytes*3/2 {
				n.Errorf("the slow one was sent %d bytes, for %d", got, i.bytes)
			}
		})
	}
}

func TestAResumedRunSendsOnlyWhatTheReplicasLack(t *testing.T) {
	i := newIncident(t)
	for name, c := range map[string]struct {
		held *state.State
		most int
	}{
		"killed at the opening": {i.recovered, fewBytes},
		"killed before it":      {i.audited, fewBytes},
		"they hold nothing":     {nil, i.bytes * 11 / 10},
	} {
		inNetwork(t, func(n *network) {
			n.sender.out.mbit = 100
			if c.held != nil {
				incident{audited: c.held, early: i.early}.prepare(n).Wait()
			}
			n.sender.out.takeCount()
			if i.finish(n, n.newSender()); n.sender.out.carried > c.most {
				n.Errorf("%s: %d bytes were sent, of %d", name, n.sender.out.carried, i.bytes)
			}
		})
	}
}

func TestABlockThatRotsWhileAReplicaWaitsIsNotUsed(t *testing.T) {
	i := newIncident(t)
	inNetwork(t, func(n *network) {
		sender := i.prepare(n)
		blocks, err := filepath.Glob(filepath.Join(n.replicas[0].incomingBlocks(), "*"))
		if check(t, err); len(blocks) == 0 {
			t.Fatal("it has no blocks")
		}
		for _, block := range blocks {
			check(t, os.WriteFile(block, make([]byte, blockSize), 0o600))
		}
		i.finish(n, sender)
	})
}

func FuzzAListOfFilesMakesNoneElsewhereOrOfOtherBytes(f *testing.F) {
	for _, file := range []listedFile{{Name: "copies"}, {Name: "../beside"}, {Name: "./state"}, {Name: "a", Size: 1}, {Name: "a", Size: -1}, {Name: "a", Size: 1, Hashes: make([]byte, 32)}} {
		list, _ := json.Marshal([]listedFile{file})
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, list []byte) {
		r := Receiver{Seed: filepath.Join(t.TempDir(), "seed"), LogKey: logKey, Logger: quiet}
		r.routes().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, listPath+"?root=00", bytes.NewReader(list)))
		if r.filesOf == "" {
			return
		}
		var files []listedFile
		check(t, json.NewDecoder(bytes.NewReader(list)).Decode(&files))
		for _, file := range files {
			if !filepath.IsLocal(file.Name) || filepath.Clean(file.Name) == "state" || file.Size != 0 {
				t.Errorf("with no blocks, it made %q of %d bytes", file.Name, file.Size)
			}
		}
	})
}

func TestAReplicaThatFreezesMidwayIsLeftOnceItsPatienceRunsOut(t *testing.T) {
	s := someState(t, 1)
	dir := writeSeed(t, s)
	inNetwork(t, func(n *network) {
		const frozen = 1
		n.replicas[frozen].onPiece = func(http.ResponseWriter, *http.Request) {
			<-n.Context().Done()
			panic(http.ErrAbortHandler) // or the server would linger over the unread body
		}
		began, sender := time.Now(), n.newSender()
		sender.Prepare(n.Context(), s)
		missed := sender.Finish(n.Context(), dir, s.Root())
		if !slices.Equal(missed, []string{n.members[frozen].Addr}) || n.seeded() != 4 {
			n.Errorf("it missed %v, and %d replicas have the seed", missed, n.seeded())
		}
		// It is tried once ahead of the seed, and once with it.
		if took := time.Since(began); took > 2*directPatience+hopPatience {
			n.Errorf("the delivery took %v", took)
		}
	})
}
