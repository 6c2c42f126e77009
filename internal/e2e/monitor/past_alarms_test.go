package monitor

import (
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// awaitAlarm fails unless the monitor ends with an alarm, and the newest in its directory is then this one.
func (m *monitor) awaitAlarm(s *site.Site, kind string, index uint64) {
	m.t.Helper()
	m.await("ALARM: ")
	status := <-m.status
	alarms := site.Must(findings.ReadAlarms(s.AuditDir, s.Founding))
	if last := alarms[len(alarms)-1]; status != findings.FoundStatus || last.Kind != kind || last.Index != index {
		m.t.Fatalf("status %d and %+v, want a %s at %d:\n%s", status, last, kind, index, m.said())
	}
}

func (m *monitor) stop() {
	_ = m.process.Kill() // it may have ended
	<-m.status
}

// forgeWithoutEffect logs a change that even the intruder's state leaves out.
func forgeWithoutEffect(s *site.Site) (index uint64) {
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		index = in.Size()
		s.Check(in.Raw([]byte("junk")))
	})
	return index
}

func TestTheMonitorWatchesPastARobberyAndRaisesTheNextForgery(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundSmall(t)
	first := s.Rob().Verdicts[0].Index
	follow(t, s, "--past-alarms").awaitAlarm(s, findings.AlarmForgery, first)
	follow(t, s).awaitAlarm(s, findings.AlarmForgery, first)

	// The replicas now seal a false state in every round, before the monitor starts and while it runs.
	s.Enrol(s.Client(), "BEFORE")
	m := follow(t, s, "--past-alarms")
	m.await("nothing new is wrong")
	s.Enrol(s.Client(), "MEANWHILE")
	s.StopReplicas()
	m.awaitAlarm(s, findings.AlarmForgery, forgeWithoutEffect(s))

	var unwatched uint64
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		unwatched = in.Size()
		in.AddMole(entry.Pool, sig.GenerateKey().Public(), site.Keys{sig.GenerateKey()})
	})
	follow(t, s, "--past-alarms").awaitAlarm(s, findings.AlarmForgery, unwatched)
}

func TestAFalseSealAfterTrueOnesIsANewAlarm(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundSmall(t)
	s.StopReplicas()
	first := forgeWithoutEffect(s)
	follow(t, s).awaitAlarm(s, findings.AlarmForgery, first)

	m := follow(t, s, "--past-alarms")
	m.await("nothing new is wrong")
	m.awaitAlarm(s, findings.AlarmWrongSeal, sealFalsely(s, 1))

	m = follow(t, s, "--past-alarms")
	m.await("nothing new is wrong")
	m.stop()
	unwatched := sealFalsely(s, 1)
	follow(t, s, "--past-alarms").awaitAlarm(s, findings.AlarmWrongSeal, unwatched)
}

// sealAnotherState logs a round of the registrar's changes, in which the intruder also alters its state unlogged.
func sealAnotherState(s *site.Site, valid ...entry.Op) (index uint64) {
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		for _, op := range valid {
			site.Must(in.Log(op, site.Keys{s.Registrar()}))
		}
		index = in.Size()
		in.AddMole(entry.Pool, sig.GenerateKey().Public(), site.Keys{sig.GenerateKey()})
		site.Must(in.Seal())
		s.Check(in.Rewind(index))
	})
	return index
}

func TestASecondFalseStateWithNoChangeBetweenIsANewAlarm(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundSmall(t)
	s.StopReplicas()
	first := sealAnotherState(s)
	follow(t, s).awaitAlarm(s, findings.AlarmWrongSeal, first)
	unwatched := sealAnotherState(s)
	follow(t, s, "--past-alarms").awaitAlarm(s, findings.AlarmWrongSeal, unwatched)
	m := follow(t, s, "--past-alarms")
	m.await("following from")
	m.awaitAlarm(s, findings.AlarmWrongSeal, sealAnotherState(s))
}

func TestARoundWithNoSealRaisesAnAlarm(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundSmall(t)
	s.StopReplicas()
	forge := func() uint64 {
		return s.ForgeUnsealed(func(in *intruder.Intruder) {
			site.Must(in.Log(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With("descr", "valid")}, site.Keys{s.Registrar()}))
		}).Size - 1
	}
	unwatched := forge()
	if out, status := s.Text("audit", "--trust", s.Trust, "--dir", t.TempDir()); status != findings.FoundStatus || !strings.Contains(out, "does not end in a seal") {
		t.Errorf("a plain audit ends with status %d:\n%s", status, out)
	}
	follow(t, s).awaitAlarm(s, findings.AlarmUnsealed, unwatched)
	m := follow(t, s, "--past-alarms")
	m.await("following from")
	m.awaitAlarm(s, findings.AlarmUnsealed, forge())
}

// The log has only the roots of false states, so a change in the same round explains any second one.
func TestKnownIssueAChangeHidesASecondFalseStateFromPastAlarms(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundSmall(t)
	s.StopReplicas()
	first := sealAnotherState(s)
	follow(t, s).awaitAlarm(s, findings.AlarmWrongSeal, first)
	sealAnotherState(s, &entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With("descr", "valid")})
	m := follow(t, s, "--past-alarms")
	for deadline := time.Now().Add(3 * time.Minute); len(m.status) == 0 && !strings.Contains(m.said(), "nothing new is wrong"); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the monitor neither ends nor reports:\n%s", m.said())
		}
	}
	if len(m.status) == 0 {
		m.await("an alteration of it goes unseen if its round has a change")
		t.Skipf("known issue: the monitor passes a second false state, and only warns that it might:\n%s", m.said())
	}
	m.awaitFalseSeal()
}
