package rehearsal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/load"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A servingRegistry is one replica that goes on from the end of a generated history, forgeries and all, with the run's witnesses and mirrors.
// It has addresses of its own, so the new replicas can wait beside it.
type servingRegistry struct {
	stage   *run
	old     *cluster.Cluster
	members *client.Client
	records []history.Editable

	stopEdits context.CancelFunc
	edits     chan []load.Edit
}

// editedRecords is how many the members' updates are spread over.
const editedRecords = 20_000

func (r *run) serveAsBefore(ctx context.Context) (_ *servingRegistry, err error) {
	r.Log.Printf("starting a replica of the robbed registry")
	s := &servingRegistry{stage: r}
	if s.records, err = r.Dir.Editables(r.expected, editedRecords); err != nil {
		return nil, err
	}
	if len(s.records) == 0 {
		return nil, errors.New("the history has no assignment for members to edit: generate a larger one")
	}
	dir := r.scratch("before", "data", "replica")
	chain, err := r.cluster.Chain()
	if err := errors.Join(err, r.cloneRobbedReplica(dir)); err != nil {
		return nil, err
	}
	s.old, err = cluster.Adopt(cluster.Options{Dir: r.scratch("before"), Replicas: 1, Binary: r.Binary}, cluster.Existing{
		Chain: chain, LogKey: r.expected.Key(history.LogKey), ReplicaDirs: []string{dir},
		Witnesses: make([]*sig.PrivateKey, len(r.cluster.Witnesses)), Mirrors: make([]*sig.PrivateKey, len(r.cluster.Mirrors)), // never started
	})
	if err != nil {
		return nil, err
	}
	r.closers = append(r.closers, closer(func() { _ = s.old.Kill(s.old.Replicas...) }))
	if err := errors.Join(r.writeTrust(s.old.Trust, nil, s.old.ReplicaURLs()), s.old.Start(ctx, s.old.Replicas...)); err != nil {
		return nil, err
	}
	return s, s.awaitServing(ctx)
}

// cloneRobbedReplica takes a mirror's log, since the replicas' own copies end in a tail that no witness saw, and that no honest program would go on from.
func (r *run) cloneRobbedReplica(dir string) error {
	return errors.Join(archive.Clone(r.Dir.Copy(history.Name("mirror", 0)), dir), r.Dir.LinkIndex(dir),
		durable.Link(archive.StatePath(r.Dir.Copy(history.Name("replica", 0))), archive.StatePath(dir)))
}

func (s *servingRegistry) awaitServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.old.WaitServing(ctx)
}

var replicaLines = regexp.MustCompile(`(?m)^replica .*\n`)

// replaceTrustee gives the nth trustee's seat to a newcomer, by an upkeep.
func (s *servingRegistry) replaceTrustee(ctx context.Context, n int) error {
	r, replica := s.stage, s.old.Replicas[0]
	keys, err1 := cluster.ReadKeys(r.cluster.Keys.Trustees[n], replica.Key)
	file, newcomer, err2 := r.cluster.NewKey("new-trustee")
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	r.Log.Printf("replacing a trustee by an upkeep")
	roster, err := r.output(ctx, "trust", "roster", s.old.Trust)
	if err != nil {
		return err
	}
	// With this replica's URL in the record, the parties could reach it past their links.
	roster = bytes.Replace(replicaLines.ReplaceAll(roster, nil), []byte(keys[0].Public().String()), []byte(newcomer.Public().String()), 1)
	dir := r.scratch("upkeep")
	if err := os.WriteFile(dir+".roster", roster, 0o644); err != nil {
		return err
	}
	_, err = r.output(ctx, slices.Concat([]string{
		"operator", "upkeep", "--trust", s.old.Trust, "--dir", dir, "--roster", dir + ".roster", "--reason", "a new trustee",
		"--key", s.old.Keys.Operator, "--replica", keys[1].Public().String() + "@" + replica.Peer,
	}, repeated("--trustee-key", r.cluster.Keys.Trustees[:history.TrusteeQuorum]...))...)
	if err != nil {
		return err
	}
	r.cluster.Keys.Trustees[n] = file
	return errors.Join(s.awaitServing(ctx), s.follow(ctx, filepath.Join(dir, upkeep.TrustFile)))
}

// follow gives everybody the records of a newer trust file.
func (s *servingRegistry) follow(ctx context.Context, newer string) error {
	r := s.stage
	was, err1 := r.cluster.Chain()
	chain, err2 := durable.Load(newer, trust.Parse)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	if err := durable.WriteFile(r.cluster.Trust, chain.WithAddresses(was.Addresses()).Marshal(), 0o644); err != nil {
		return err
	}
	var err error
	if s.members, err = client.Open(newer, client.Options{Dir: r.scratch("members"), Replicas: s.old.ReplicaURLs()}); err != nil {
		return err
	}
	r.closers = append(r.closers, closer(s.members.Close))
	_, err = s.members.Refresh(ctx)
	return err
}

func (s *servingRegistry) sendEdits(ctx context.Context, background *sync.WaitGroup, rate int) {
	ctx, s.stopEdits = context.WithCancel(ctx)
	s.edits = make(chan []load.Edit, 1)
	background.Go(func() { s.edits <- load.SendEdits(ctx, s.members, s.records, rate, s.stage.expected.Seed) })
}

// awaitEdits needs stopEdits to have been called.
func (s *servingRegistry) awaitEdits() []load.Edit { return <-s.edits }

// expectLaterEntries moves the expected head and state on over what was logged after the generated history, and returns
// the bytes of its signatures, which no compression spares. Where the head lies is the recovery's to choose, so long as it has every edit that got a receipt.
func (in *incident) expectLaterEntries(ctx context.Context, edits []load.Edit) (stored uint64, err error) {
	e := in.expected
	f, err1 := findings.Read(in.attempt.dir)
	honest, err2 := archive.OpenCopy(ctx, in.cluster.Mirrors[history.Mirrors-1].URL, nil)
	if err := errors.Join(err1, err2, in.readTruth()); err != nil {
		return 0, err
	}
	sent := map[entry.ID]*load.Edit{}
	for i := range edits {
		sent[edits[i].ID] = &edits[i]
	}
	rules.OpenEpoch(in.truth, in.client.Chain().Epoch(2).Effect()) // the upkeep, before which nothing was sent
	var buf segment.Buffer
	for index := e.Head.Size; index < f.Head.Size; {
		entries, err := honest.Log.Read(index, int(min(f.Head.Size-index, segment.ChunkSize-index%segment.ChunkSize)), &buf)
		if err != nil {
			return 0, fmt.Errorf("reading what was logged during the incident: %w", err)
		}
		for _, b := range entries {
			if change, err := entry.ParseChange(bytes.Clone(b)); err == nil {
				edit := sent[change.ID()]
				in.expect(edit != nil && (edit.Err != nil || edit.Index == index), "entry %d is no update that a member sent, or has a receipt for another place", index)
				delete(sent, change.ID())
				rules.Apply(in.truth, rules.NewAct(index, change.ID(), change, func(int) bool { return true }))
				stored += uint64(len(change.Signatures) * len(sig.Signature{}))
			}
			index++
		}
	}
	for _, edit := range sent {
		in.expect(edit.Err != nil, "the update with a receipt for entry %d is not in the head", edit.Index)
	}
	for _, c := range f.Unwitnessed {
		if sent[c.ID] != nil { // it lost the race with the fence
			e.Unwitnessed = append(e.Unwitnessed, c.ID)
		}
	}
	e.Head.Size = f.Head.Size
	for i := range e.Sources {
		e.Sources[i].Agreed = f.Head.Size
	}
	e.Head.Root, err = merkle.Root(honest.Log, f.Head.Size)
	return stored, err
}
