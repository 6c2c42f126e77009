package replica

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
)

func TestDamagedDiskIsRepairedFromPeers(t *testing.T) {
	random := func() *rand.Rand { return rand.New(rand.NewPCG(7, 7)) }
	edit := func(pattern string, change func([]byte) []byte) func(*registry, string) {
		return func(g *registry, _ string) {
			check(g.t, filepath.WalkDir(g.data(2), func(path string, d fs.DirEntry, err error) error {
				name, _ := filepath.Rel(g.data(2), path)
				if match, _ := filepath.Match(pattern, name); err != nil || d.IsDir() || !match {
					return err
				}
				data, err := os.ReadFile(path)
				check(g.t, err)
				check(g.t, os.Remove(path)) // it may be a hard link to the seed's
				if len(data) > 0 {
					data = change(data)
				}
				return os.WriteFile(path, data, 0o600)
			}))
		}
	}
	flip := func(b []byte) []byte { b[len(b)/2+random().IntN(len(b)-len(b)/2)] ^= 8; return b }
	tear := func(b []byte) []byte { return b[:len(b)*2/3] }
	for name, damage := range map[string]func(g *registry, old string){
		"empty":              func(g *registry, _ string) { g.wipe(2) },
		"old":                func(g *registry, old string) { g.wipe(2); check(g.t, os.Rename(old, g.data(2))) },
		"flipped state":      edit("state", flip),
		"flipped checkpoint": edit("checkpoint", flip),
		"flipped record":     edit("epochs/*", flip),
		"flipped top files":  edit("*", flip),
		"torn top files":     edit("*", tear),
		"flipped everything": edit("*/*", flip),
		"torn log":           edit("log/*", tear),
		"torn everything":    edit("*/*", tear),
	} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 3)
			saved := []savedChange{g.save(0, g.fresh())}
			g.hold(saved...)
			g.stop(2)
			old := filepath.Join(t.TempDir(), "old")
			check(t, os.CopyFS(old, os.DirFS(g.data(2))))
			g.start(2)
			saved = append(saved, g.save(0, g.fresh()), g.save(1, g.fresh()))
			g.hold(saved...)
			g.stop(2)
			damage(g, old)
			g.startFrom(2, "")
			g.eventually("it serves", func() bool { return g.at(2).View() != nil })
			if size := g.at(2).View().Tree.N; size <= saved[2].index {
				t.Fatalf("its first answers are at size %d, before saved entry %d", size, saved[2].index)
			}
			// It must now count towards the majority.
			g.hold(g.save(2, g.fresh()))
			g.eventually("it may vote", func() bool { return g.at(2).Status().Role != "catching up" })
			g.stop(0)
			g.hold(append(saved, g.save(2, g.fresh()))...)
		})
	}
}

func TestRestartReplaysFromAnOlderStateFile(t *testing.T) {
	g := newRegistry(t, 1)
	state := filepath.Join(g.data(0), "state")
	g.leading()
	old, err := os.ReadFile(state)
	check(t, err)
	saved := g.save(0, g.fresh())
	root := g.at(0).View().State.Root()
	g.stop(0)
	check(t, os.WriteFile(state, old, 0o600))
	g.startFrom(0, "")
	g.hold(saved)
	if g.at(0).View().State.Root() != root {
		t.Fatal("the state differs after a restart")
	}
}

func TestThreeOfFiveRestartTogetherAndGoOn(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 5)
	first := g.save(0, g.fresh())
	g.hold(first)
	for i := range 5 {
		g.kill(i)
	}
	g.wipe(2)
	for i := range 3 {
		g.start(i)
	}
	second := g.save(2, g.fresh())
	g.start(3)
	g.hold(first, second, g.save(3, g.fresh()))
}

// Replicas 1 and 2 saved a change without replica 3. Then 1 goes down and 2 loses its disk.
func TestAmnesiacMajorityDoesNotForkTheWitnesses(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	g.stop(2)
	saved, next := g.save(0, g.fresh()), g.fresh()
	g.stop(0)
	g.stop(1)
	g.wipe(1)
	g.start(1)
	g.start(2)
	g.eventually("both serve", func() bool { return g.at(1).View() != nil && g.at(2).View() != nil })
	g.submit(2, next)
	for i := 1; i < 3; i++ {
		if size := g.at(i).archive.Log.Size(); size > uint64(saved.index) {
			if b, _ := g.at(i).archive.Log.Entry(uint64(saved.index)); string(b) != string(saved.Change.Bytes()) {
				t.Fatalf("replica %d logged another change in the saved one's place", i+1)
			}
		}
	}
	g.start(0)
	g.hold(saved, g.save(2, next))
}

func TestLosingEveryReplicasDiskIsRepairedFromTheMirror(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	details := entry.NewDocument([]byte("details"))
	saved := g.save(0, g.enrol("ACME", details))
	g.save(0, g.fresh()) // this round shows the mirror that the one before was saved
	next, size := g.fresh(), g.at(0).View().Tree.N
	g.eventually("the mirror has the last checkpoint", func() bool {
		note, err := checkpoint.Parse(archive.ReadCheckpoint(filepath.Join(g.dir, "mirror")))
		return err == nil && note.Size == uint64(size)
	})
	for i := range 3 {
		g.stop(i)
		g.wipe(i)
	}
	for i := range 3 {
		g.start(i)
	}
	g.hold(saved, g.save(0, next))
	if got, err := g.at(1).Document(saved.index, details.Hash()); !bytes.Equal(got, details) {
		t.Fatalf("the document is %q: %v", got, err)
	}
}

func TestRaftSnapshotCarriesSavedHistoryAndTheOpenRound(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	g.stop(2)
	saved, open := g.save(0, g.fresh()), g.fresh()
	leader := g.at(g.leading())
	size := leader.line.Load().tip().size()
	g.intercept.Store(new(func(string, *http.Request) bool { return leader.line.Load().tip().size() == size }))
	var wg sync.WaitGroup
	defer wg.Wait()
	defer g.silence()
	wg.Go(func() { g.submit(0, open) })
	g.eventually("a round is open", func() bool { return len(*leader.line.Load()) == 2 })
	snapshot, err := machine{leader.Replica}.Snapshot()
	check(t, err)

	// This replica is outside Raft, so only the snapshot can tell it of the round.
	cfg := leader.cfg
	cfg.Dir, cfg.Key = g.data(2), g.keys[2]
	behind, err := openReplica(cfg)
	check(t, err)
	defer func() { check(t, behind.close()) }()
	check(t, behind.starter.load(t.Context()))
	check(t, machine{behind}.Restore(t.Context(), snapshot))
	got := *behind.line.Load()
	if _, ok := got.open(open.Change.ID()); !ok || got.base().size() <= uint64(saved.index) || got.tip().note != nil {
		t.Fatalf("it has %d points, from size %d to %d", len(got), got.base().size(), got.tip().size())
	}
}

func TestArchivesOfAnIdleRegistryShowFreshCosignatures(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	idleSince, epoch := time.Now(), g.at(0).line.Load().base().epoch()
	for _, url := range []string{"http://" + g.at(0).cfg.Public.Addr().String(), epoch.Config.Mirrors.Members[0].URL} {
		g.eventually(url+" shows later cosignatures", func() bool {
			b, _ := archive.NewRemote(url, nil, nil).Get(t.Context(), "/archive/checkpoint", checkpoint.MaxNoteBytes)
			note, err := checkpoint.Parse(b)
			return err == nil && epoch.ClaimedTime(note).After(idleSince)
		})
	}
}
