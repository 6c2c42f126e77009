package recovery_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/monitor"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// breakIn recovers a scene, and gives an intruder a replica of the new epoch.
func breakIn(t *testing.T) (s *scene, in *intruder.Intruder, replica string) {
	return breakInAfter(t, history.MinChanges)
}

// breakInOld is breakIn for an epoch of the old kind, which it opens with an earlier release's draft.
func breakInOld(t *testing.T) (s *scene, in *intruder.Intruder, replica string) {
	s = startOld(t, history.Standard)
	s.draftOfTheOldKind()
	return breakInto(t, s)
}

// draftOfTheOldKind leaves an unsigned record of version 1, which the next run keeps.
func (s *scene) draftOfTheOldKind() {
	trustees := s.options.Signatures.AtHand
	s.draftAsEarlier(func(r *trust.Record) { r.V2, r.VerdictIndex = false, trust.Hash{} })
	s.options.Signatures.AtHand = trustees
}

// breakInAfter is breakIn for a log of so many changes.
func breakInAfter(t *testing.T, changes uint64) (s *scene, in *intruder.Intruder, replica string) {
	return breakInto(t, generate(t, history.Standard, changes).started())
}

func breakInto(t *testing.T, s *scene) (_ *scene, in *intruder.Intruder, replica string) {
	chain := s.recover().Verified.Chain.WithAddresses(s.chain.Addresses())
	// A recovery waits only for a quorum. The next leader tells the rest, and here there is none.
	for _, c := range chain.Current().Config.Cosigners() {
		s.check(s.options.Client.OpenEpoch(t.Context(), c, chain))
	}
	replica = t.TempDir()
	s.check(must(archive.Open(replica, archive.Options{Trust: s.chain, Seed: s.seed()})).Close())
	in = must(intruder.Break(replica, chain, s.options.LogKey))
	t.Cleanup(func() { _ = in.Close() })
	return s, in, replica
}

func (s *scene) save(in *intruder.Intruder) { must(in.CosignEverywhere(s.Context(), must(in.Seal()))) }

// cosignWithout offers a checkpoint of the old kind that is not going to be fully cosigned.
func (s *scene) cosignWithout(in *intruder.Intruder, absent []*node) {
	setDown(true, absent...)
	defer setDown(false, absent...)
	var witnesses, mirrors int
	signed := must(in.Seal())
	for _, m := range s.mirrors {
		if !m.down.Load() { // It keeps the votes, and answers 202.
			reply, err := http.Post(m.url+"/add-votes", "", bytes.NewReader(s.withEveryVote(signed)))
			s.check(err)
			s.check(reply.Body.Close())
		}
	}
	for _, signer := range in.Offer(s.Context(), signed) {
		if signer.Signing && signer.Mirror {
			mirrors++
		} else if signer.Signing {
			witnesses++
		}
	}
	if c := s.chain.Current().Config; witnesses >= c.Witnesses.Quorum && mirrors >= c.Mirrors.Quorum {
		s.Fatal("it was fully cosigned")
	}
}

// whenEntriesAreRead returns a channel that is ready once a mirror has served some.
func (s *scene) whenEntriesAreRead() <-chan struct{} {
	read, done := context.WithTimeout(s.Context(), time.Minute)
	s.Cleanup(done)
	for _, m := range s.mirrors {
		honest := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if honest.ServeHTTP(w, r); strings.Contains(r.URL.Path, "/tile/entries/") {
				done()
			}
		}))
	}
	return read.Done()
}

// followHonestRound saves a change, and returns once the monitor has taken it
// in. The monitor asks the witnesses again only when a turn is over.
func (s *scene) followHonestRound(in *intruder.Intruder) {
	read := s.whenEntriesAreRead()
	must(in.Log(s.rename("honest"), keys(s.Key(history.VictimKey))))
	s.save(in)
	<-read
	asked, done := context.WithTimeout(s.Context(), time.Minute)
	defer done()
	var requests atomic.Int32
	for _, n := range s.witnesses {
		honest := *n.handler.Load()
		n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Late requests of the same turn cannot outnumber the witnesses.
			if honest.ServeHTTP(w, r); int(requests.Add(1)) > len(s.witnesses) {
				done()
			}
		}))
	}
	<-asked.Done()
}

func (s *scene) rename(name string) entry.Op {
	return &entry.SetFields{Holder: s.Probe.Holder, Fields: entry.Fields{}.With("netname", name)}
}

func TestASecondRecoveryKeepsTheFirstsQuarantineAndNoErasedData(t *testing.T) {
	s, in, replica := breakIn(t)
	victim, thief := s.Key(history.VictimKey), s.Key("thief")
	var details []document.Key
	for i, text := range []string{"erased by its holder", "erased by the intruder"} {
		doc := entry.NewDocument([]byte(text))
		set := must(in.Log(&entry.SetDetails{Holder: s.Probe.Holder, Key: victim.Public(), Details: doc.Hash()}, keys(victim), doc))
		details = append(details, document.Key{Index: set.Index, Hash: doc.Hash()})
		must(in.Log(&entry.Erase{Holder: s.Probe.Holder, Index: set.Index, Document: doc.Hash()}, keys(victim, thief)[i:i+1]))
	}
	forged := in.Size() - 1
	s.save(in)
	s.check(in.Close())

	s.options = s.attempt("second", replica)
	outcome := s.recover()
	c, _ := s.certified()
	last := c.Quarantine[len(c.Quarantine)-1]
	if wrong := history.CompareVerdicts(s.Verdicts, c.Quarantine[:len(c.Quarantine)-1]); outcome.Record.Epoch != 3 || len(wrong) > 0 ||
		last.Index != forged || last.Class != verdict.Unauthorized {
		t.Fatalf("epoch %d, last verdict %+v, wrong %q", outcome.Record.Epoch, last, wrong)
	}
	next := must(archive.Open(t.TempDir(), archive.Options{Trust: s.chain, Seed: s.seed(), Key: s.options.LogKey}))
	defer func() { s.check(next.Close()) }()
	if _, err := next.Document(details[0]); !errors.Is(err, document.ErrNotHeld) ||
		slices.ContainsFunc(outcome.Findings.Documents.Missing, func(d findings.Document) bool { return d.Key() == details[0] }) {
		t.Errorf("erased data came back, or is missed: %v", err)
	}
	if _, err := next.Document(details[1]); err != nil {
		t.Errorf("a forged erasure took effect: %v", err)
	}
}

func TestTheMonitorRaisesTheAlarm(t *testing.T) {
	for kind, attack := range map[string]func(*scene, *intruder.Intruder) uint64{
		findings.AlarmForgery: func(s *scene, in *intruder.Intruder) uint64 {
			planted := must(in.Log(s.rename("forged"), keys(s.Key("thief"))))
			s.save(in)
			return planted.Index
		},
		findings.AlarmWrongSeal: func(s *scene, in *intruder.Intruder) uint64 {
			// The forgery is cut from the log, and stays in the state that is sealed.
			planted := must(in.Log(s.rename("forged"), keys(s.Key("thief"))))
			must(in.Seal())
			s.check(in.Rewind(planted.Index))
			s.save(in)
			return in.Size() - 1
		},
		findings.AlarmWithheld: func(s *scene, in *intruder.Intruder) uint64 {
			index := must(in.Log(s.rename("forged"), keys(s.Key("thief")))).Index
			s.cosignWithout(in, s.mirrors)
			return index
		},
		findings.AlarmFork: func(s *scene, in *intruder.Intruder) uint64 {
			// A long, harmless branch for 15 witnesses and the mirrors; a forgery for 25.
			index, followed := in.Size(), s.whenEntriesAreRead()
			must(in.Log(s.rename("decoy"), keys(s.Key(history.VictimKey))))
			must(in.Log(s.rename("decoy again"), keys(s.Key(history.VictimKey))))
			s.cosignWithout(in, s.witnesses[15:])
			<-followed
			s.check(in.Rewind(index))
			must(in.Log(&entry.SetFields{Holder: s.Probe.Holder, Fields: entry.Fields{}.With("country", "AQ")}, keys(s.Key("thief"))))
			s.cosignWithout(in, nil)
			return index + 1
		},
	} {
		t.Run(kind, func(t *testing.T) {
			s, in, _ := breakInOld(t)
			s.options = s.attempt("monitor") // with the mirrors alone
			following, stopped := make(chan struct{}), make(chan error, 1)
			s.onLog(func(line string) {
				if strings.Contains(line, "all is well") {
					close(following)
				}
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			go func() { stopped <- monitor.Follow(ctx, s.auditor(), monitor.Options{}) }()
			select {
			case <-following:
			case err := <-stopped:
				t.Fatalf("a recovered registry set it off: %v", err)
			}
			s.followHonestRound(in)
			index := attack(s, in)
			saved := time.Now()
			err := <-stopped
			if alarm, ok := errors.AsType[*findings.Alarm](err); !ok || alarm.Kind != kind || alarm.Index != index {
				t.Fatalf("want an alarm for entry %d, got: %v", index, err)
			}
			t.Logf("the alarm came %v after the checkpoint was cosigned", time.Since(saved))
		})
	}
}
