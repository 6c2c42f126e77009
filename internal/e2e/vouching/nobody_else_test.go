package vouching

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/sitting"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

func keysIn(files ...string) (keys site.Keys) {
	for _, file := range files {
		keys = append(keys, site.Must(sig.ReadKeyFile(file)))
	}
	return keys
}

func signed[S trust.Statement](s S, keys site.Keys) S {
	for _, key := range keys {
		s.Sign(key)
	}
	return s
}

func readRecord(file string) *trust.Record {
	return site.Must(trust.ParseRecord(site.Must(os.ReadFile(file))))
}

// redraft returns the path of an altered copy of a draft.
func (b *board) redraft(file string, alter func(*trust.Record)) string {
	record, copied := readRecord(file), filepath.Join(b.TempDir(), "record")
	alter(record)
	b.Check(os.WriteFile(copied, trust.MarshalDraft(record), 0o644))
	return copied
}

// A copiedBase is a base and all that its pieces hold, for a liar to change.
type copiedBase struct {
	bases.Base
	state  *state.State
	totals bases.Totals
	carry  []*bases.Item
	counts bases.Counts
}

func (b *board) copyBase(from basestore.Folder, id trust.BaseID) copiedBase {
	c, ctx := copiedBase{Base: *site.Must(from.Base(id))}, b.Context()
	read := func(_ context.Context, p bases.Piece) ([]byte, error) { return from.Piece(p) }
	c.state, c.counts = site.Must(c.ReadState(ctx, read)), site.Must(c.ReadCounts(ctx, read))
	c.totals = site.Must(c.ReadCarry(ctx, read, func(it *bases.Item) error {
		c.carry = append(c.carry, new(*it))
		return nil
	}))
	return c
}

// write returns a description that is true to what c has now.
func (c copiedBase) write(ctx context.Context, to basestore.Folder) *bases.Base {
	c.Pieces = nil
	return site.Must(&c.Base, errors.Join(c.WriteState(ctx, c.state, to.PutPiece),
		c.WriteCarry(ctx, c.totals, slices.Values(c.carry), to.PutPiece), c.WriteCounts(ctx, c.counts, to.PutPiece), to.PutBase(&c.Base)))
}

// lacking returns c without one item of each stream in turn.
func (c copiedBase) lacking() [3]copiedBase {
	all, txn := [3]copiedBase{c, c, c}, c.state.Begin()
	txn.DeleteHolding(slices.Collect(c.state.AllHoldings())[0])
	all[0].state, all[1].carry, all[2].counts = txn.Commit(), c.carry[:len(c.carry)-1], c.counts[:len(c.counts)-1]
	return all
}

// A plot is a registry in its second epoch. Its last two trustees, its last mirror and its operator are hostile, and have every key but the other trustees'.
type plot struct {
	*board
	chain            *trust.Chain
	thieves, retired site.Keys
	// shown is what the hostile mirror serves.
	shown basestore.Folder
	// base is the newest true one. A valid change and then a forgery lie before it, and another such pair after it.
	base          trust.BaseID
	before, after intruder.Planted
	// head is the true base at the log's end, which nobody has signed.
	head copiedBase
}

// These are the blocks of the forgeries.
const forgedBefore, forgedAfter = "198.51.100.0/25", "198.51.100.128/25"

func TestNoHonestTrusteeSignsOnAnybodyElsesWord(t *testing.T) {
	p := &plot{board: newBoard(t), shown: basestore.Folder(t.TempDir())}
	p.sitInTurn()
	p.upkeepListsNoFalseBase()
	p.intrude()
	p.offerFalseBases()
	sat := p.run(findings.FoundStatus, p.hearing("trustee", "vouch", "--key", p.Keys.Trustees[0], "--yes", "--dir", t.TempDir(), "--out", t.TempDir())...)
	if p.startsAt(sat, p.base.Size); sat.Bases[len(sat.Bases)-1].BaseID != p.head.ID() {
		t.Errorf("the sitting signed %+v, and the true base at its head is %v", sat.Bases, p.head.ID())
	}

	stale := p.Trust
	p.Trust = filepath.Join(t.TempDir(), "trust")
	p.Check(os.WriteFile(p.Trust, p.chain.Marshal(), 0o644))
	draft, _ := p.draftRecovery()
	current := p.Trust
	p.Trust = stale
	p.startsAt(p.run(0, p.hearing("trustee", "check", draft)...), p.base.Size)
	p.checksFindWhatARecordIgnores(draft)

	// One trustee signs a false record without a check, so it opens an epoch. That makes no base of it.
	lie := p.head.lacking()[0]
	careless := p.redraft(draft, func(r *trust.Record) {
		r.StateRoot = recheck.Recovered(lie.state, r).Root()
		signed(r, p.thieves)
	})
	p.JSON(0, "trustee", "sign", careless, "--trust", current, "--key", p.Keys.Trustees[2], "--yes")
	record := readRecord(careless)
	p.chain = site.Must(p.chain.Extend(record))
	cosigners.Tell(t.Context(), cosign.NewClient(nil), p.chain, p.chain.Current().Config.Witnesses.Members)
	v := p.chain.Vouch(record, lie.write(t.Context(), p.shown).ID())
	v.Signatures = slices.Clone(record.Signatures)
	p.Check(p.shown.AddVouches(signed(v, p.thieves)))
	p.isWrong("a record that was signed without a check", careless, p.base.Size)
}

// upkeepListsNoFalseBase retires three trustees, by an upkeep whose draft is first shown with false lines.
func (p *plot) upkeepListsNoFalseBase() {
	roster, dir, keys := found.PresentRoster(p.Founding), p.TempDir(), p.Keys.Trustees
	p.retired = keysIn(keys[2:]...)
	var successors []string
	for i, key := range p.retired {
		file, _, err := p.NewKey(fmt.Sprint("successor-", i))
		p.Check(err)
		roster, successors = strings.Replace(roster, key.Public().String(), keysIn(file)[0].Public().String(), 1), append(successors, file)
	}
	upkeep, draft := p.UpkeepArgs(dir, "--roster", filepath.Join(p.TempDir(), "roster")), filepath.Join(dir, "record")
	p.Check(os.WriteFile(upkeep[len(upkeep)-1], []byte(roster), 0o644))
	p.JSON(3, upkeep...)
	for _, key := range keys[:3] {
		p.run(0, "trustee", "sign", filepath.Join(dir, "fence"), "--key", key, "--yes")
	}
	p.JSON(3, upkeep...)
	for words, alter := range map[string]func(*trust.Record){
		"it lists the base 01": func(r *trust.Record) {
			r.Bases[0].Digest, r.Bases[0].Signers = trust.Hash{1}, []string{r.Config.Trustees[3].Name, r.Config.Trustees[4].Name}
			r.Vouches = append(r.Vouches, signed(p.Founding.Vouch(p.Founding.Current().Record, r.Bases[0].BaseID), slices.Concat(p.retired[1:], p.otherKeys())))
		},
		"the trustees whom it names": func(r *trust.Record) { r.Bases[0].Signers[2] = r.Config.Trustees[4].Name },
		"in an earlier epoch":        func(r *trust.Record) { r.Bases[0].Epoch++ },
		"its edge does not give":     func(r *trust.Record) { r.Edge[0][0]++ },
	} {
		lie := p.redraft(draft, func(r *trust.Record) { alter(r); signed(r, p.retired[1:]) })
		p.refuses(words, "trustee", "sign", lie, "--key", keys[0], "--yes")
	}
	for _, key := range keys[:3] {
		p.run(0, "trustee", "sign", draft, "--key", key, "--yes")
	}
	p.JSON(0, upkeep...)
	copy(keys[2:], successors)
	p.chain, p.thieves = site.Must(p.Founding.Extend(readRecord(draft))), keysIn(keys[3:]...)
}

// otherKeys are the log's and every cosigner's.
func (p *plot) otherKeys() site.Keys {
	keys := site.Keys{p.LogKey}
	for _, n := range slices.Concat(p.Witnesses, p.Mirrors) {
		keys = append(keys, keysIn(n.Key)...)
	}
	return keys
}

// batch saves a valid change, which it returns, and a forgery.
func (p *plot) batch(valid, forged string) intruder.Planted {
	in := site.Must(intruder.Break(p.Disk, p.chain, p.LogKey))
	defer func() { p.Check(in.Close()) }()
	planted := site.Must(in.Log(&entry.AddNumbers{Range: site.Block(valid)}, site.Keys{p.Registrar()}))
	site.Must(in.Log(&entry.AddNumbers{Range: site.Block(forged)}, site.Keys{sig.GenerateKey()}))
	site.Must(in.CosignEverywhere(p.Context(), site.Must(in.Seal())))
	return planted
}

func (p *plot) intrude() {
	p.grow()
	p.StopReplicas()
	p.before = p.batch("192.0.2.0/25", forgedBefore)
	for trustee := range 3 {
		sat := p.sit(findings.FoundStatus, trustee).Bases
		p.base = sat[len(sat)-1].BaseID
	}
	p.after = p.batch("192.0.2.128/25", forgedAfter)
	p.head = p.headOfForgedLog()
}

func (b *board) headOfForgedLog() copiedBase {
	dir := b.TempDir()
	sat := b.run(findings.FoundStatus, "trustee", "vouch", "--dir", dir).Bases
	return b.copyBase(sitting.FolderIn(dir), sat[len(sat)-1].BaseID)
}

// offerFalseBases puts a liar in the last mirror's place. Each of its bases is at the log's end, so a trustee who believed any would start there.
func (p *plot) offerFalseBases() {
	ctx, now, quorum := p.Context(), p.chain.Current().Record, slices.Concat(p.thieves, keysIn(p.Keys.Trustees[2]))
	show := func(v *trust.Vouch, keys site.Keys) { p.Check(p.shown.AddVouches(signed(v, keys))) }
	for _, c := range p.head.lacking() {
		lie := c.write(ctx, p.shown)
		show(p.chain.Vouch(now, lie.ID()), slices.Concat(p.thieves, p.retired, p.otherKeys()))
		show(p.chain.Vouch(p.Founding.Current().Record, lie.ID()), p.retired)
		for _, elsewhere := range []trust.Vouch{{Epoch: now.Epoch, Record: now.Digest()}, {Registry: p.chain.ID(), Epoch: now.Epoch + 1}} {
			elsewhere.Base = lie.ID()
			show(&elsewhere, quorum)
		}
		// Not even a quorum's word makes up for pieces that do not give the roots.
		lie.StateRoot, lie.CarryHash, lie.CountRoot = p.head.StateRoot, p.head.CarryHash, p.head.CountRoot
		p.Check(p.shown.PutBase(lie))
		show(p.chain.Vouch(now, lie.ID()), quorum)
	}
	foreign, unsaved := p.head, p.head
	foreign.Registry[0]++
	unsaved.Tree.Root[0]++
	show(p.chain.Vouch(now, foreign.write(ctx, p.shown).ID()), quorum)
	show(p.chain.Vouch(now, unsaved.write(ctx, p.shown).ID()), quorum)

	// It also has the true base, with an item missing from each piece.
	truth, folder := site.Must(basestore.Remote{URL: p.Mirrors[0].URL}.Base(ctx, p.base)), basestore.Folder(p.TempDir())
	p.Check(folder.PutBase(truth))
	for _, piece := range truth.Pieces {
		p.Check(folder.PutPiece(piece, site.Must(basestore.Remote{URL: p.Mirrors[0].URL}.Piece(ctx, piece))))
	}
	spoilt := map[string]string{}
	for i, c := range p.copyBase(folder, p.base).lacking() {
		spoilt[truth.Pieces[i].Hash.String()] = folder.PiecePath(c.write(ctx, folder).Pieces[i].Hash)
	}
	p.Check(p.Stop(p.Mirrors[2]))
	p.Mock(p.Mirrors[2].Address(), func(w http.ResponseWriter, r *http.Request) {
		switch name := path.Base(r.URL.Path); {
		case r.URL.Path == basestore.VouchesPath:
			_, _ = w.Write(trust.MarshalVouches(site.Must(p.shown.Vouches())))
		case spoilt[name] != "":
			http.ServeFile(w, r, spoilt[name])
		case strings.HasPrefix(r.URL.Path, basestore.PiecesPath):
			http.ServeFile(w, r, filepath.Join(string(p.shown), "pieces", name))
		default:
			http.ServeFile(w, r, filepath.Join(string(p.shown), "descriptions", name))
		}
	})
}

// hearing leaves out one honest mirror, so that a command always waits for the liar.
func (p *plot) hearing(args ...string) []string {
	return append(args, "--skip-mirror", p.Mirrors[1].Name)
}

// isWrong requires a check to find a record's roots false, from a base of this size, and to sign nothing.
func (p *plot) isWrong(what, record string, base uint64) {
	p.Helper()
	dir, unsigned := p.TempDir(), site.Must(os.ReadFile(record))
	r := p.run(findings.FoundStatus, p.hearing("trustee", "check", record, "--dir", dir, "--key", p.Keys.Trustees[0], "--yes")...)
	_, noVouch := os.Stat(filepath.Join(dir, sitting.ComputedFile))
	if len(r.Wrong) == 0 || !strings.HasPrefix(r.Wrong[0], "the log gives") || noVouch == nil || !bytes.Equal(unsigned, site.Must(os.ReadFile(record))) {
		p.Errorf("%s: it is signed or vouched for, or its roots pass: %v", what, r.Wrong)
	}
	p.startsAt(r, base)
}

func (p *plot) checksFindWhatARecordIgnores(draft string) {
	first := p.chain.Current().Record.Bases
	for _, c := range []struct {
		valid  intruder.Planted
		forged string
		base   uint64
	}{{p.before, forgedBefore, first[len(first)-1].Size}, {p.after, forgedAfter, p.base.Size}} {
		// The drafter lists no base, or that alone would give it away.
		ignoring := func(alter func(*trust.Record)) string {
			return p.redraft(draft, func(r *trust.Record) { alter(r); r.Bases = nil; signed(r, p.thieves) })
		}
		at := c.valid.Index
		p.isWrong(fmt.Sprint("a void at ", at), ignoring(func(r *trust.Record) { r.Ruling.Void = []rules.Void{rules.Void(c.valid)} }), c.base)
		p.isWrong(fmt.Sprint("a hole at ", at), ignoring(func(r *trust.Record) {
			r.Lost = []trust.Hole{{First: at, End: at + 1, Hash: merkle.Leaf(p.entryAt(at))}}
		}), c.base)
		p.isWrong(fmt.Sprint("a bad signature at ", at+1), ignoring(func(r *trust.Record) {
			txn := p.head.state.Begin()
			txn.PutHolding(rules.Holding{Range: site.Block(c.forged), Holder: entry.Pool})
			r.StateRoot = recheck.Recovered(txn.Commit(), r).Root()
		}), p.base.Size)
	}
}

func (p *plot) entryAt(index uint64) []byte {
	a := site.Must(archive.Open(p.Disk, archive.Options{}))
	defer func() { p.Check(a.Close()) }()
	return site.Must(a.Log.Entry(index))
}

// A false count changes none of a record's roots, so the checks that start from it pass.
func TestAFalseBaseThatARecoveryLeavesOutDoesNotLiveOnInItsHead(t *testing.T) {
	b, folder, dir := newBoard(t), basestore.Folder(t.TempDir()), t.TempDir()
	b.StopReplicas()
	b.forge(forgedBefore)
	lie := b.headOfForgedLog().lacking()[2].write(t.Context(), folder).ID()
	vouch := signed(b.Founding.Vouch(b.Founding.Current().Record, lie), keysIn(b.Keys.Trustees[2:]...))
	b.Check(folder.AddVouches(vouch))
	b.run(0, "bases", "publish", string(folder))
	b.forge(forgedAfter)
	b.names(lie, findings.FoundStatus, "audit", "--trust", b.Trust, "--dir", b.AuditDir)
	record, _ := b.draftRecovery()
	vouchesAfter := func(record string, base uint64, flags ...string) string {
		b.startsAt(b.run(0, append([]string{"trustee", "check", record, "--dir", dir}, flags...)...), base)
		file, _ := os.ReadFile(filepath.Join(dir, sitting.ComputedFile))
		return string(file)
	}
	if got := vouchesAfter(record, lie.Size); got != "" {
		t.Errorf("from the base that the record leaves out, the check would sign:\n%s", got)
	}
	misled := vouchesAfter(b.redraft(record, func(r *trust.Record) {
		r.Vouches = []*trust.Vouch{vouch}
		r.Bases = b.Founding.BasesFor(r)
	}), lie.Size)
	b.names(lie, findings.FoundStatus, "audit", "--trust", b.Trust, "--dir", dir) // It takes none of those checks' progress.
	if own := vouchesAfter(record, 0, "--from-start"); misled == "" || own == "" || own == misled {
		t.Errorf("if the draft stands by the false base, it would sign:\n%s\nand then with --from-start:\n%s", misled, own)
	}
}
