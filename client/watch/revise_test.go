package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/logindex"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A robbery is a registry in which a block of ALICE's was stolen and resold.
type robbery struct {
	*servertest.Registry
	// index is the replica's, and lacks the verdicts until they are put there.
	index    *logindex.Index
	replica  string
	before   Position
	verdicts verdict.List
}

func newRobbery(t *testing.T) *robbery {
	registry, alice, thief, _ := aliceAndThief(t)
	r := &robbery{Registry: registry, index: logindex.New(t.TempDir(), &mirror{registry: registry})}
	r.replica = servertest.Serve(t, registry, server.Config{Index: r.index})
	fence := r.Member("FENCE", "10.3.0.0/16")
	r.before = Position{Epoch: 1, Next: uint64(r.View().Tree.N)}
	void := func(op entry.Op, signers ...string) {
		index := uint64(r.View().Tree.N)
		r.verdicts = append(r.verdicts, verdict.Verdict{Index: index, ID: r.Do(op, signers...), Class: verdict.Voided, Fault: rules.Voided})
	}
	block := servertest.Range("10.1.5.0/24")
	void(&entry.Transfer{From: alice, To: thief, Range: block}, "ALICE", "THIEF", "registrar")
	void(&entry.Transfer{From: thief, To: fence, Range: block}, "THIEF", "FENCE", "registrar")
	return r
}

func (r *robbery) recover() {
	r.Recover(func(record *trust.Record) { record.QuarantineRoot = r.verdicts.Root() })
}

func (r *robbery) follow(ctx context.Context, t *testing.T, from Position, options Options, report func(Event)) (Position, error) {
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.replica}})
	logtest.Must(t, err)
	defer c.Close()
	options.Mirrors, options.Epoch, options.From = []string{new(mirror).serve(t, r.Registry)}, from.Epoch, from.Next
	options.Told = from.Told
	return Follow(ctx, c, "ALICE", options, func(e Event) error { report(e); return nil })
}

// revisedFrom returns the indexes that one run revises.
func (r *robbery) revisedFrom(t *testing.T, from Position) (revised []uint64, next Position, err error) {
	next, err = r.follow(t.Context(), t, from, Options{Once: true}, func(e Event) {
		if e.Revised {
			revised = append(revised, e.Index)
		}
	})
	return revised, next, err
}

func TestAResumedWatchRevisesChangesThatDoNotNameTheHolder(t *testing.T) {
	r := newRobbery(t)
	_, stopped, err := r.revisedFrom(t, r.before)
	logtest.Must(t, err)
	r.recover()
	logtest.Must(t, r.index.PutVerdicts(r.verdicts.Store()))
	revised, next, err := r.revisedFrom(t, stopped)
	if want := []uint64{r.verdicts[0].Index, r.verdicts[1].Index}; err != nil || !slices.Equal(revised, want) {
		t.Errorf("revised %v, want %v: %v", revised, want, err)
	}
	if revised, _, err := r.revisedFrom(t, next); err != nil || len(revised) > 0 {
		t.Errorf("the next run revised %v: %v", revised, err)
	}
}

func TestAPositionDoesNotPassRevisionsThatAreOwed(t *testing.T) {
	r := newRobbery(t)
	_, stopped, err := r.revisedFrom(t, r.before)
	logtest.Must(t, err)
	r.recover()
	_, stopped, err = r.revisedFrom(t, stopped)
	if err == nil {
		t.Error("a run that could not learn the verdicts succeeded")
	}
	logtest.Must(t, r.index.PutVerdicts(r.verdicts.Store()))
	if revised, _, err := r.revisedFrom(t, stopped); err != nil || len(revised) != 2 {
		t.Errorf("from %s it revised %v: %v", stopped, revised, err)
	}
}

func TestARunningWatchAsksAgainForVerdictsThatWereNotShown(t *testing.T) {
	r := newRobbery(t)
	r.recover()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	setAside := 0
	late := Options{Trouble: func(err error) {
		if errors.Is(err, errNoVerdicts) {
			logtest.Must(t, r.index.PutVerdicts(r.verdicts.Store()))
		}
	}}
	_, err := r.follow(ctx, t, r.before, late, func(e Event) {
		if e.Standing == history.SetAside {
			setAside++
		}
		if setAside == 2 {
			cancel()
		}
	})
	if setAside != 2 {
		t.Errorf("%d changes were said to be set aside: %v", setAside, err)
	}
}

func TestAResumedWatchNamesTheEntriesOfABranchThatWasGivenUp(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	before, branch := r.Clone(), r.Clone()
	steal(branch, alice, thief, "10.1.5.0/24")
	_, stopped, err := once(t, branch, "ALICE", Position{})
	logtest.Must(t, err)
	want := fmt.Sprintf("entry %d to %d is LEFT OUT", r.View().Tree.N, stopped.Next-1)
	r.Recover(func(record *trust.Record) {
		record.Abandoned = []checkpoint.Tree{{Size: stopped.Next, Root: branch.View().Tree.Hash}}
		record.QuarantineRoot = verdict.List{}.Root()
	})
	for name, replicas := range map[string]*servertest.Registry{"new": r, "old": before} {
		events, _, err := once(t, replicas, "ALICE", stopped, new(mirror).serve(t, r))
		if err != nil || len(events) != 1 || !strings.Contains(events[0].Says, want) {
			t.Errorf("with the %s replicas: %v, %v", name, events, err)
		}
	}
}

func TestAResumedWatchRevisesARecordFromBeforeAPurchase(t *testing.T) {
	r, alice, seller, _ := aliceAndThief(t)
	w := newResumer(t, r)
	block := servertest.Range("10.2.5.0/24")
	record := doVoided(r, &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: seller, Name: entry.Name{Kind: entry.KindAssignment, Range: block}, Addresses: block,
		Fields: entry.Fields{}.With("netname", "OLD")}, "THIEF")
	r.Do(&entry.Transfer{From: seller, To: alice, Range: block}, "ALICE", "THIEF", "registrar")
	printsRecord := func() (printed bool) {
		options := Options{Mirrors: []string{w.mirror}, Once: true}
		options.Resume(w.position)
		next, err := Follow(t.Context(), w.client, "ALICE", options, func(e Event) error {
			printed = printed || e.ID == record.ID
			return nil
		})
		logtest.Must(t, err)
		w.position = next
		return printed
	}
	if !printsRecord() {
		t.Fatal("the seller's record was not printed")
	}
	w.recover(r, record)
	if !printsRecord() {
		t.Error("the record that was printed is not revised")
	}
}
