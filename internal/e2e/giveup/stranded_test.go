package giveup

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// spoil flips a bit of an entry in the tail of a stopped node.
func (l *life) spoil(n *cluster.Node, index uint64) {
	entries := site.Must(site.Must(archive.OpenCopy(l.Context(), n.Dir, nil)).Log.Read(index, 1, new(segment.Buffer)))
	logtest.Damage(l, filepath.Join(archive.LogDir(n.Dir), "0000000.tail"), func(b []byte) []byte {
		b[bytes.Index(b, entries[0])+len(entries[0])/2] ^= 1
		return b
	})
}

func (l *life) restart(nodes ...*cluster.Node) {
	l.Check(l.Start(l.Context(), nodes...))
	l.Check(l.Wait(l.Context(), nodes...))
}

func TestARecoveryReadsByURLWhatMirrorsHaveBehindADamagedEntry(t *testing.T) {
	l := newLife(t)
	l.write(1)
	early, backup := l.last, l.backUp()
	l.write(3)
	l.StopReplicas()
	l.Check(l.Stop(l.Mirrors...))
	for _, m := range l.Mirrors {
		l.spoil(m, early)
	}
	l.restart(l.Mirrors...)
	l.attempt()
	l.Recover(0, "--source", backup.dir)
	l.serve()
	for _, block := range l.held {
		if holder := l.HolderOf(l.Client(), block); holder != "ACME" {
			t.Errorf("%s is held by %q", block, holder)
		}
	}
}

func TestAScanNamesDamageThatAnOlderTailCouldHide(t *testing.T) {
	l := newLife(t)
	l.write(1)
	early := l.last
	l.write(2)
	l.StopReplicas()
	m := l.Mirrors[0]
	l.Check(l.Stop(m))
	l.spoil(m, l.last)
	l.restart(m)
	scan := func() (string, int) {
		l.attempt()
		return l.Text("audit", "--scan", "--trust", l.Trust, "--dir", l.AuditDir, "--source", m.Dir)
	}
	l.Await("the mirror has healed", func() bool {
		_, status := scan()
		return status == 0
	})
	l.spoil(m, early)
	if out, status := scan(); status != findings.FoundStatus || !strings.Contains(strings.ToLower(out), "damaged") {
		t.Errorf("the scan exits %d:\n%s", status, out)
	}
}

func TestACutJustAtDamageLeavesNoDeadTail(t *testing.T) {
	l := newLife(t)
	l.write(1)
	backup := l.backUp()
	cut := site.Must(archive.OpenCopy(l.Context(), backup.dir, nil)).Log.Size()
	l.write(8)
	l.StopReplicas()
	l.Check(l.Stop(l.Mirrors...))
	for _, m := range l.Mirrors {
		for index := cut; index < l.last; index++ { // so that the next epoch's first entries contradict nothing
			l.spoil(m, index)
		}
	}
	l.restart(l.Mirrors...)
	l.attempt()
	cuts := l.Refused(findings.MissingEntries, nil, "--source", backup.dir).Cuts
	l.Recover(0, "--source", backup.dir, "--cut-at", settle.CutName(cuts[len(cuts)-1].Tree))
	l.serve()
	l.Await("no mirror shows the changes that were given up", func() bool {
		l.attempt()
		_, status := l.Text("audit", "--trust", l.Trust, "--dir", l.AuditDir, "--source", l.Mirrors[0].Dir)
		return status == 0 && len(site.Must(findings.Read(l.AuditDir)).Unwitnessed) == 0
	})
}
