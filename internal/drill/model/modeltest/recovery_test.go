package modeltest

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay/worker/workertest"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A site takes a tangle through real archives, witnesses and recoveries.
type site struct {
	*testing.T
	*tangle
	chain  *trust.Chain
	client *cosign.Client
	// certified is the quarantine before the latest, if it cannot be recomputed.
	certified verdict.List
}

func (s *site) expected() (*model.State, model.Quarantine) {
	job := s.Job(s.Size, len(s.Epochs))
	if s.certified != nil {
		// This replay makes the latest recovery's own quarantine, so its void-irregular acts.
		job.Earlier, job.Pending.VoidIrregular = s.certified, s.Epochs[len(s.Epochs)-1].Ruling.VoidIrregular
	}
	return expect(model.Read(s.Entries), job)
}

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// enter opens the chain's newest epoch in the tangle.
func (s *site) enter() {
	e := s.chain.Current()
	s.open(e.Effect())
	for _, part := range entry.EpochParts(e.Record.Marshal()) {
		s.log(part)
	}
	s.log(entry.Seal(e.Record.StateRoot))
}

func (s *site) whole() (log [][]byte) {
	for index := range s.Size {
		b, ok := s.Entries[index]
		if !ok {
			b = filler
		}
		log = append(log, b)
	}
	return log
}

// store writes an archive. If it is the true one, the witnesses cosign it.
func (s *site) store(log [][]byte, witnessed bool) string {
	a := must(archive.Open(s.TempDir(), archive.Options{}))
	s.check(a.Log.Append(log))
	for _, r := range s.chain.Records(0) {
		s.check(a.PutRecord(r.Epoch, r.Marshal()))
	}
	if witnessed {
		collector := cosign.NewCollector(s.chain, witnesstest.Leading(s.chain, a.Log.ProveConsistency))
		tree := checkpoint.Tree{Size: s.Size, Root: must(a.Log.Root(s.Size))}
		s.check(a.PutCheckpoint(must(collector.Collect(s.Context(), trusttest.Sign(s.chain.Current(), tree))).Bytes()))
		collector.Close()
	}
	s.check(a.Close())
	return a.Dir
}

// sources returns the true log, a stale one, a rewritten one and one with an
// unwitnessed tail, in any order.
func (s *site) sources() provenlog.Sources {
	log := s.whole()
	extra, _ := s.draft()
	rewritten := slices.Clone(log)
	rewritten[pick(s.dice, s.logged)] = extra
	dirs := []string{s.store(log, true), s.store(log[:1+s.IntN(len(log))], false), s.store(rewritten, false), s.store(append(log, extra), false)}
	s.Shuffle(len(dirs), func(i, j int) { dirs[i], dirs[j] = dirs[j], dirs[i] })
	return fromDirectories(dirs...)
}

// fromDirectories leaves out the site's mirror, which cosigns and keeps nothing.
func fromDirectories(dirs ...string) provenlog.Sources {
	return provenlog.Sources{Locations: dirs, SkipMirrors: []string{"mirror-0"}}
}

func (s *site) same(what string, want, got facts) {
	s.Helper()
	if lines := want.differences(got); len(lines) > 0 {
		s.Fatalf("%s in epoch %d:\n%s", what, len(s.Epochs), lines)
	}
}

// audit checks an audit, which resumes from whatever is saved in a.Dir.
func (s *site) audit(a audit.Auditor) {
	found := must(a.Run(s.Context()))
	want, q := s.expected()
	if lines := disagreement(want, q, found.Replay); len(lines) > 0 {
		s.Fatalf("the audit of epoch %d:\n%s", len(s.Epochs), lines)
	}
	findings := must(findings.Read(a.Dir))
	s.same("the findings", modelVerdictFacts(q), verdictFacts(findings.Verdicts()))
	causes := q.Causes()
	for _, c := range findings.Quarantine {
		if !slices.Equal(c.Causes, causes[c.Index]) {
			s.Fatalf("the findings give %d the root causes %v, and the model %v", c.Index, c.Causes, causes[c.Index])
		}
	}
}

// acceptableRuling returns a random ruling, without the slips for which a recovery refuses one.
func (s *site) acceptableRuling() *ruling.Draft {
	r := s.ruling()
	r.Stolen = slices.DeleteFunc(r.Stolen, func(t rules.Theft) bool {
		named := slices.ContainsFunc(s.logged, func(index uint64) bool { return bytes.Contains(s.Entries[index], t.Key[:]) })
		return !named || slices.Contains(trusteeKeys, model.Key(t.Key))
	})
	for i, t := range r.Stolen {
		r.Stolen[i].Except = slices.DeleteFunc(t.Except, func(index uint64) bool {
			return !slices.Contains(model.ParseChange(s.Entries[index]).Signers(), model.Key(t.Key))
		})
	}
	r.Void = s.withLaterCopies(r.Void)
	draft := ruling.DraftOf(r)
	draft.Irregular = findings.Keep
	return &draft
}

// withLaterCopies adds the later copies of voided changes. A void takes those, so the ruling must name them too.
func (s *site) withLaterCopies(voids []rules.Void) []rules.Void {
	for _, v := range voids {
		for _, index := range s.logged {
			later := rules.Void{Index: index, ID: v.ID}
			if index > v.Index && model.ParseChange(s.Entries[index]).ID == model.Hash(v.ID) && !slices.Contains(voids, later) {
				voids = append(voids, later)
			}
		}
	}
	return voids
}

func (s *site) options(a audit.Auditor, ledgers string) recovery.Options {
	o := recovery.Options{Setup: a.Setup, Ruling: s.acceptableRuling(), LogKey: trusttest.Key(nth("log", len(s.Epochs)+1))}
	// A recovery insists on registrar keys that are new.
	o.Pool = everyRole(spareKeys[2*len(s.Epochs):][:2]...)
	for i := range 3 {
		o.Signatures.AtHand = append(o.Signatures.AtHand, ceremony.Trustee{Key: trusttest.Key(nth("trustee", i)), Ledger: filepath.Join(ledgers, nth("ledger", i))})
	}
	return o
}

func (s *site) recover(o recovery.Options) *certificate.Certificate {
	unruled, afterLoss, listed := s.unruled(), s.afterLoss(), s.runReviving(o)
	c := must(certificate.Parse(must(os.ReadFile(filepath.Join(o.Dir, recovery.CertificateFile)))))
	v := must(c.Verify(s.chain))
	if v.Record.Head.Size != s.Size {
		s.Fatalf("the head has %d entries, and %d were witnessed", v.Record.Head.Size, s.Size)
	}
	s.chain = v.Chain.WithAddresses(s.chain.Addresses())
	s.enter()
	s.checkReach(v.Record)

	want, q := s.expected()
	s.same("the certificate", modelVerdictFacts(q), verdictFacts(c.Quarantine))
	s.checkRevived(listed, afterLoss, want.Atoms, unruled, q)
	file := must(os.Open(archive.StatePath(filepath.Join(o.Dir, workdir.SeedDir))))
	defer file.Close()
	got := must(state.ReadSnapshot(file))
	s.same("the seed's state", modelFacts(want), stateFacts(got, want.Atoms))
	if model.Hash(v.Record.QuarantineRoot) != q.Root() || got.Root() != v.Record.StateRoot {
		s.Fatal("the record's roots are not those of the quarantine and the seed")
	}
	return c
}

func newSite(t *testing.T, g *tangle) *site {
	s := &site{T: t, tangle: g, client: cosign.NewClient(nil)}
	t.Cleanup(s.client.Close)
	founding := trusttest.Escrowing(4, 3)
	if g.sets || g.setsFoundedIn == 6 {
		founding.Config.Rules = 6
	}
	founding.Pool, founding.Import = s.setup(), s.firstChunk()
	founding.Pool.Contacts[0].Roles, founding.Pool.Contacts[1].Roles = entry.AllRoles, entry.AllRoles
	var witnesses []*witnesstest.Node
	s.chain, witnesses = witnesstest.New(t, trusttest.Found(t, founding))
	s.chain = witnesstest.WithEmptyMirror(t, s.chain)
	witnesstest.Start(witnesses...)
	witnesstest.Wait(witnesses...)
	s.enter()
	return s
}

func TestRecoveriesNeverCertifyWhatTheModelDoesNot(t *testing.T) {
	var seen tally
	Seeds(t, 6, func(t *testing.T, seed uint64) {
		g := newTangle(seed)
		if g.sets = seed%6 == 4; seed%6 == 5 {
			g = newSetTangle(seed, 6)
		}
		s := newSite(t, g)
		monitor, ledgers := t.TempDir(), t.TempDir()
		for round := range 4 {
			s.grow(50+s.IntN(100), false)
			if seed%4 == 0 && round == 1 {
				s.Size = 1<<16 - 20
				s.grow(50, false)
			}
			s.log(filler)
			a := audit.Auditor{Setup: audit.Setup{Chain: s.chain, Client: s.client, Sources: s.sources(), Dir: monitor, Workers: 2}}
			if seed%2 == 0 {
				a.Pool = workertest.Start(t, []int{5, 2, 1, 2}[round])
			}
			if round == 3 || s.percent(50) {
				s.audit(a)
			}
			if a.Dir = t.TempDir(); round < 3 {
				if s.percent(50) {
					s.audit(a)
				}
				s.recover(s.options(a, ledgers))
			}
		}
		// Only the first epoch is sure to be of version 6.
		end, _ := expect(model.Read(s.Entries), s.Job(s.Epochs[1].Index, 1))
		seen.add(1, "histories")
		seen.met(end)
	})
	seen.require(t, "an edit moved aside", "a page moved aside")
}
