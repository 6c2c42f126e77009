package seals

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
)

func TestACopyThatDiesBeforeTheCheckOfSealsIsCalledUnread(t *testing.T) {
	t.Parallel()
	const size = 2*segment.ChunkSize + 100
	truth := incidenttest.NewSketch(size, size, segment.ChunkSize)
	mortal := &struct{ logstore.Source }{truth}
	c := &provenlog.Copies{Opened: []*provenlog.Source{provenlog.NewSource(t.Context(), &archive.Copy{Name: "http://mortal.example", Log: mortal})}}
	c.Pool = stitch.NewPool(t.Context(), c.Opened[0])
	r := &Check{Chain: trusttest.Found(t, trusttest.Founding(4, 3, 0)), Copies: c, Findings: &findings.Findings{}}
	r.Entries = provenlog.NewLog(c.Pool.Prove(size, truth.Head().Root, stitch.Quick), nil)
	r.Findings.Head, r.Findings.Sources = truth.Head(), make([]findings.Source, 1)
	r.Input = replay.Log{Size: size, Epochs: []rules.Epoch{{Version: rules.Version}}, NewReader: r.Entries.NewReader}
	var err error
	r.Replay, err = replay.Replay(t.Context(), r.Input, replay.Options{})
	incidenttest.Check(t, err)

	mortal.Source = incidenttest.DeadCopy{Sketch: truth}
	err = r.Run(t.Context())
	if err == nil || !strings.Contains(err.Error(), "was not read") || r.Findings.Sources[0].Unread == "" {
		t.Errorf("the check ends with %v, and the source is %+v", err, r.Findings.Sources[0])
	}
}

func TestSealsThatWerePassedOverAreSavedInAVersionThatOldReleasesDistrust(t *testing.T) {
	t.Parallel()
	some := []rules.Stretch{{First: 1, End: 2}}
	for _, seals := range []findings.Seals{{Left: some}, {TooCostly: some}} {
		if saved := (savedSeals{sealsVersion, seals}); saved.Version == 2 {
			t.Errorf("saved as %+v", saved)
		}
	}
}
