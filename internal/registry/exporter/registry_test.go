package exporter

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

var (
	samples      = []string{"../importer/testdata/delegated", "../importer/testdata/dump.db"}
	sampleLosses = importer.Options{AcceptLoss: []string{importer.LossOrphans, importer.LossOtherHolder, "mntner"}, Publish: []string{"address"}}
)

// A registry writes a real archive, as honest or hostile replicas would.
type registry struct {
	t               *testing.T
	archive         *archive.Archive
	founding, chain *trust.Chain
	txn             *state.Txn
	tree            checkpoint.Tree
	alice, bob      entry.HolderID
	// drafted, if set, is the time in the stamps of changes.
	drafted time.Time
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (r *registry) check(errs ...error) {
	r.t.Helper()
	if err := errors.Join(errs...); err != nil {
		r.t.Fatal(err)
	}
}

// tolerant accepts the losses that most dumps of these tests have, and that leave out no object.
func tolerant(o importer.Options) importer.Options {
	o.AcceptLoss = append([]string{importer.LossBadValues, importer.LossRoutingAttributes, importer.LossUnmarkedEnd}, o.AcceptLoss...)
	return o
}

func foundRegistry(t *testing.T, options importer.Options, files ...string) *registry {
	return foundRegistryUnder(t, rules.Version, options, files...)
}

func foundRegistryUnder(t *testing.T, version uint32, options importer.Options, files ...string) *registry {
	draft, dir := trusttest.Founding(3, 2, 0), t.TempDir()
	draft.Config.Rules = version
	f := must(found.Draft(&found.Roster{Registry: draft.Registry, Config: draft.Config, Pool: draft.Pool}, must(tolerant(options).Load(files...)).Chunks))
	trusttest.Approve(f.Record)
	r := &registry{t: t, founding: must(f.Finish(dir))}
	r.chain, r.archive = r.founding, must(archive.Open(filepath.Join(dir, found.SeedDir), archive.Options{}))
	t.Cleanup(func() { _ = r.archive.Close() })
	r.txn = must(state.ReadSnapshot(bytes.NewReader(must(os.ReadFile(archive.StatePath(r.archive.Dir)))))).Begin()
	return r
}

func newRegistry(t *testing.T, files ...string) *registry {
	r := foundRegistry(t, sampleLosses, files...)
	r.alice, r.bob = r.txn.HoldersByHandle("310248")[0], r.txn.HoldersByHandle("F36B9F4B")[0]
	r.do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: r.alice, Key: key("alice")}, {Holder: r.bob, Key: key("bob")}}}, "trustee-0", "trustee-1", "trustee-2")
	return r
}

func key(name string) sig.PublicKey { return trusttest.Key(name).Public() }

// do logs, applies and seals one change.
func (r *registry) do(op entry.Op, signers ...string) { r.forge(op, signers, signers...) }

// forge applies op as if the keys in as had signed it.
func (r *registry) forge(op entry.Op, as []string, signers ...string) {
	r.t.Helper()
	index := r.archive.Log.Size()
	c := &entry.Change{Context: r.txn.Meta().Context, Stamp: entry.Stamp{Seen: index}, Op: op}
	if !r.drafted.IsZero() {
		c.Stamp.Seq = uint64(r.drafted.UnixMicro())
	}
	r.log(c, as, signers...)
}

// log is forge for a change that has its stamp.
func (r *registry) log(c *entry.Change, as []string, signers ...string) {
	r.t.Helper()
	for _, name := range signers {
		c.Sign(trusttest.Key(name))
	}
	act := &rules.Act{Index: r.archive.Log.Size(), ID: c.ID(), Context: c.Context, Stamp: c.Stamp, Op: c.Op}
	for _, name := range as {
		act.Signers = append(act.Signers, key(name))
	}
	outcome := rules.Apply(r.txn, act)
	r.check(outcome.Err())
	r.seal(c.Bytes())
}

func (r *registry) seal(entries ...[]byte) {
	log, e := r.archive.Log, r.chain.Current()
	r.check(log.Append(append(entries, entry.Seal(r.txn.Root()))))
	r.tree = checkpoint.Tree{Size: log.Size(), Root: must(log.Root(log.Size()))}
	r.check(r.archive.PutCheckpoint(trusttest.Cosign(trusttest.Sign(e, r.tree), time.Unix(1767225600, 0), e.Config.Cosigners()...).Bytes()))
}

func (r *registry) number() checkpoint.Number {
	return checkpoint.Number{Epoch: r.chain.Current().Number, Size: r.tree.Size}
}

func (r *registry) open() *Log {
	return must(Open(r.t.Context(), r.founding, []string{r.archive.Dir}, nil))
}

func (r *registry) recover(ruling rules.Ruling) {
	r.recoverUnder(r.chain.Current().Config.Rules, ruling)
}

func (r *registry) recoverUnder(version uint32, ruling rules.Ruling) {
	record := trusttest.Recovery(r.chain.Current(), r.tree)
	record.Ruling, record.Config.Rules = ruling, version
	log := replay.Log{Size: r.tree.Size, Epochs: append(r.chain.Effects(), record.Effect()), NewReader: r.open().proven.NewWholeReader}
	result := must(replay.Replay(r.t.Context(), log, replay.Options{}))
	record.StateRoot, record.QuarantineRoot = result.State.Root(), result.Quarantine.Root()
	r.chain, r.txn = trusttest.Extend(r.t, r.chain, record), result.State.Begin()
	r.check(r.archive.PutRecord(record.Epoch, record.Marshal()))
	r.seal(entry.EpochParts(record.Marshal())...)
}

func (r *registry) export(format string, since checkpoint.Number) string {
	r.t.Helper()
	past, view, err := r.open().Export(r.t.Context(), since)
	r.check(err)
	var out bytes.Buffer
	must(must(ParseFormat(format, false)).Write(&out, past, view))
	return out.String()
}

func parse(s string) number.Range { return must(number.Parse(s)) }

func write(action entry.Code, holder entry.HolderID, kind entry.Kind, numbers string, fields map[string]string) *entry.RecordOp {
	return &entry.RecordOp{Action: action, Holder: holder, Name: entry.Name{Kind: kind, Range: parse(numbers)}, Addresses: parse(numbers), Fields: entry.NewFields(fields)}
}

// A downstream is a system that applies differences as the manual says.
type downstream struct {
	holders  map[entry.HolderID]*state.Holder
	holdings []state.Holding
	records  map[entry.Name][]state.Record
	sets     map[number.Range][]Set
}

// copyOf is a downstream system that copied what the replicas serve.
func (r *registry) copyOf() *downstream {
	var out bytes.Buffer
	must(writeDifferences(&out, Past{}, View{State: r.txn.Commit()}))
	d := &downstream{holders: map[entry.HolderID]*state.Holder{}, records: map[entry.Name][]state.Record{}, sets: map[number.Range][]Set{}}
	d.apply(out.String())
	return d
}

func (d *downstream) apply(text string) (lines []Line) {
	for in := json.NewDecoder(bytes.NewBufferString(text)); in.More(); {
		var l Line
		must(0, in.Decode(&l))
		switch lines = append(lines, l); l.Type {
		case "holder":
			if d.holders[*l.ID] = l.Holder; l.Holder == nil {
				delete(d.holders, *l.ID)
			}
		case "holdings":
			d.holdings = slices.DeleteFunc(d.holdings, func(h state.Holding) bool { return h.Range.Overlaps(l.Range) })
			d.holdings = append(d.holdings, l.Holdings...)
		case "sets":
			if d.sets[l.Range] = l.Sets; l.Sets == nil {
				delete(d.sets, l.Range)
			}
		case "record":
			if d.records[*l.Name] = l.Pieces; l.Pieces == nil {
				delete(d.records, *l.Name)
			}
		}
	}
	slices.SortFunc(d.holdings, func(a, b state.Holding) int { return a.Range.Compare(b.Range) })
	return lines
}

// catchUp applies the differences, and checks that d then has today's registry.
func (r *registry) catchUp(d *downstream, since checkpoint.Number) []Line {
	r.t.Helper()
	lines := d.apply(r.export("jsonl", since))
	if want := r.copyOf(); !reflect.DeepEqual(d, want) {
		r.t.Errorf("since %s:\n got %+v\nwant %+v", since, d, want)
	}
	return lines
}
