package replica

import "testing"

func TestLeaderWhoseArchiveIsSlowHandsOver(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	slow := g.at(g.leading())
	if slow.archiveDisk.Disk().Last == 0 {
		t.Fatal("storing a round was not timed")
	}
	slow.archiveDisk.Start() // a write that hangs, while Raft's log is as quick as ever
	g.eventually("another replica leads", func() bool { return g.at(g.leading()) != slow })
}
