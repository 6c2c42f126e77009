package sources

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ok(err error) { must(0, err) }

var (
	key   = trusttest.Key
	block = must(number.Parse("10.0.0.0/16"))
)

func setup(name string) entry.Setup {
	return entry.Setup{TransferThreshold: 1, ManageThreshold: 1, Contacts: []entry.Contact{{Key: key(name).Public(), Roles: entry.AllRoles}}}
}

// emptyMirror keeps nothing, so that each test can say which copies exist.
var emptyMirror = []string{"mirror-0"}

// A registry is a hand-written log, with four real witnesses on loopback.
type registry struct {
	*testing.T
	chain   *trust.Chain
	client  *cosign.Client
	log     [][]byte
	holes   merkle.Holes
	ledgers string
	dir     string     // for the next audit or recovery, or "" for a new one
	honest  *state.Txn // the state without forgeries, in the first epoch
	// approvers also sign each enrolment.
	approvers []string
}

func found(t *testing.T) *registry {
	r := &registry{T: t, client: cosign.NewClient(nil), ledgers: t.TempDir(), honest: state.Empty().Begin()}
	t.Cleanup(r.client.Close)
	founding := trusttest.Escrowing(4, 3)
	founding.Pool = setup("registrar-1")
	var witnesses []*witnesstest.Node
	r.chain, witnesses = witnesstest.New(t, trusttest.Found(t, founding))
	r.chain = witnesstest.WithEmptyMirror(t, r.chain)
	witnesstest.Start(witnesses...)
	witnesstest.Wait(witnesses...)
	rules.OpenEpoch(r.honest, r.chain.Current().Effect())
	r.log = append(entry.EpochParts(r.chain.Current().Record.Marshal()), entry.Seal(r.honest.Root())) // the record's own root is made up
	return r
}

func (r *registry) do(op entry.Op, signers ...string) entry.ID {
	index := uint64(len(r.log))
	c := &entry.Change{Context: r.chain.Current().Context, Stamp: entry.Stamp{Seen: index}, Op: op}
	for _, name := range signers {
		c.Sign(key(name))
	}
	rules.Apply(r.honest, rules.NewAct(index, c.ID(), c, func(int) bool { return true }))
	r.log = append(r.log, c.Bytes())
	return c.ID()
}

func (r *registry) sealUpTo(size int) {
	for seal := entry.Seal(r.honest.Root()); len(r.log) < size; {
		r.log = append(r.log, seal)
	}
}

func (r *registry) enrol(handle string) entry.HolderID {
	return r.do(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, handle), Setup: setup(handle)}, append([]string{handle}, r.approvers...)...)
}

// copy stores the log as a mirror holds it, and has the witnesses cosign it.
func (r *registry) copy() string {
	a := must(archive.Open(r.TempDir(), archive.Options{}))
	log := slices.Clone(r.log)
	r.holes.Clear(log, 0)
	ok(a.Log.AppendAround(log, r.holes))
	for _, record := range r.chain.Records(0) {
		ok(a.PutRecord(record.Epoch, record.Marshal()))
	}
	whole := merkle.NewPyramid(0, 0, nil, nil)
	for _, e := range r.log {
		whole.Append(merkle.Leaf(e), nil)
	}
	prove := func(old, size uint64) ([]merkle.Hash, error) { return merkle.ProveConsistency(whole, old, size) }
	collector := cosign.NewCollector(r.chain, witnesstest.Leading(r.chain, prove))
	defer collector.Close()
	size := uint64(len(r.log))
	signed := trusttest.Sign(r.chain.Current(), checkpoint.Tree{Size: size, Root: must(a.Log.Root(size))})
	ok(a.PutCheckpoint(must(collector.Collect(r.Context(), signed)).Bytes()))
	ok(a.Close())
	return a.Dir
}

// auditor keeps irregular changes, since these logs are written without approvals.
func (r *registry) auditor(sources provenlog.Sources) audit.Auditor {
	sources.SkipMirrors = emptyMirror
	return audit.Auditor{Setup: audit.Setup{Irregular: findings.Keep, Chain: r.chain, Client: r.client, Sources: sources, Dir: cmp.Or(r.dir, r.TempDir())}}
}

// recoverKeeping runs a recovery again if it has only listed the irregular changes that it is to keep.
func recoverKeeping(ctx context.Context, o recovery.Options) (*recovery.Outcome, error) {
	outcome, err := recovery.Run(ctx, o)
	if refusal, refused := errors.AsType[*findings.Refusal](err); refused && refusal.Cause == findings.UndecidedIrregular {
		return recovery.Run(ctx, o)
	}
	return outcome, err
}

// recover runs a whole recovery, and says who holds the block in its seed.
func (r *registry) recover(sources provenlog.Sources, ruling ruling.Draft) (*certificate.Certificate, string, error) {
	next := strconv.Itoa(int(r.chain.Current().Number) + 1)
	o := recovery.Options{Setup: r.auditor(sources).Setup, Ruling: &ruling, LogKey: key("log-" + next), Pool: setup("registrar-" + next)}
	for i := range 3 {
		name := "trustee-" + strconv.Itoa(i)
		o.Signatures.AtHand = append(o.Signatures.AtHand, ceremony.Trustee{Key: key(name), Ledger: filepath.Join(r.ledgers, name)})
	}
	if _, err := recoverKeeping(r.Context(), o); err != nil {
		return nil, "", err
	}
	c := must(certificate.Parse(must(os.ReadFile(filepath.Join(o.Dir, recovery.CertificateFile)))))
	v := must(c.Verify(r.chain))
	r.chain, r.log = v.Chain.WithAddresses(r.chain.Addresses()), append(r.log, certificate.Entries(v.Record)...)
	file := must(os.Open(archive.StatePath(filepath.Join(o.Dir, workdir.SeedDir))))
	defer file.Close()
	return c, holderOf(must(state.ReadSnapshot(file))), nil
}

func holderOf(s *state.State) string {
	h, _ := s.Holder(s.Holdings(block, nil)[0].Holder)
	return h.Handle()
}

// twoRecoveries quarantines a theft, and then gives up the tile that removed the thief's key.
func twoRecoveries(t *testing.T) (r *registry, first, second *certificate.Certificate) {
	r = found(t)
	victim, thief := r.enrol("VICTIM"), r.enrol("THIEF")
	r.do(&entry.AddNumbers{Range: block}, "registrar-1")
	r.do(&entry.Transfer{From: entry.Pool, To: victim, Range: block}, "registrar-1", "VICTIM")
	r.do(&entry.AddContact{Holder: victim, Contact: setup("ex-employee").Contacts[0]}, "VICTIM")
	r.sealUpTo(300)
	r.do(&entry.RemoveContact{Holder: victim, Key: key("ex-employee").Public()}, "VICTIM")
	r.sealUpTo(600)
	r.do(&entry.Transfer{From: victim, To: thief, Range: block}, "ex-employee", "THIEF") // the theft
	r.sealUpTo(602)

	first, holder, err := r.recover(provenlog.Sources{Locations: []string{r.copy()}}, ruling.Draft{})
	ok(err)
	wantVictim(t, holder)

	hole := merkle.Subtree{Level: segment.TileLevel, N: 1}
	hole.Hash = segment.HashTiles(r.log[hole.First():hole.End()], hole.First(), nil)[0]
	r.holes = merkle.Holes{hole}
	giveUp := ruling.Draft{GiveUp: findings.GiveUp{Entries: []stitch.Span{stitch.SpanOf(hole)}}}
	second, holder, err = r.recover(provenlog.Sources{Locations: []string{r.copy()}, Certificates: []*certificate.Certificate{first}}, giveUp)
	ok(err)
	wantVictim(t, holder)
	return r, first, second
}

func wantVictim(t *testing.T, holder string) {
	t.Helper()
	if holder != "VICTIM" {
		t.Fatalf("%s holds the block", holder)
	}
}
