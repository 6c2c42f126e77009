package modeltest

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

func theirRange(r model.Range) number.Range {
	n := func(n model.Number) number.Number {
		return number.Number{Hi: binary.BigEndian.Uint64(n[:]), Lo: binary.BigEndian.Uint64(n[8:])}
	}
	return number.Range{Family: number.Family(r.Family), First: n(r.First), Last: n(r.Last)}
}

func rangeOf(r number.Range) model.Range {
	n := func(n number.Number) model.Number {
		return model.Number(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.Hi), n.Lo))
	}
	return model.Range{Family: byte(r.Family), First: n(r.First), Last: n(r.Last)}
}

func theirName(n model.Name) entry.Name {
	if n.Assignment {
		return entry.Name{Kind: entry.KindAssignment, Range: theirRange(n.Range)}
	}
	return entry.Name{Kind: entry.KindHolding, Range: theirRange(n.Range)}
}

func nameOf(n entry.Name) model.Name {
	return model.Name{Assignment: n.Kind == entry.KindAssignment, Range: rangeOf(n.Range)}
}

func metaOf(version int, context, next entry.Hash, t entry.Trustees) model.Meta {
	m := model.Meta{Version: version, Context: model.Hash(context), NextImport: model.Hash(next), Threshold: t.Threshold}
	for _, k := range t.Keys {
		m.Trustees = append(m.Trustees, model.Key(k))
	}
	return m
}

func rulingOf(theirs rules.Ruling) (r model.Ruling) {
	for _, t := range theirs.Stolen {
		r.Thefts = append(r.Thefts, model.Theft{Key: model.Key(t.Key), From: t.From, Except: t.Except})
	}
	for _, v := range theirs.Void {
		r.Voids = append(r.Voids, model.Void{Index: v.Index, ID: model.Hash(v.ID)})
	}
	if s := theirs.VoidIrregular; s != nil {
		r.Irregular = &model.Stretch{First: s.First, End: s.End, Except: s.Except}
	}
	return r
}

func epochOf(theirs rules.Epoch) model.Epoch {
	e := model.Epoch{Meta: metaOf(int(theirs.Version), theirs.Context, theirs.Import, theirs.Trustees), Index: theirs.Index, Ruling: rulingOf(theirs.Ruling)}
	if p := theirs.Pool; p != nil {
		e.Pool = &model.Setup{Transfer: int(p.TransferThreshold), Manage: int(p.ManageThreshold)}
		for _, c := range p.Contacts {
			e.Pool.Members = append(e.Pool.Members, model.Member{Key: model.Key(c.Key), Roles: byte(c.Roles), Details: model.Hash(c.Details)})
		}
	}
	return e
}

func objectOf(floor entry.Stamp, t rules.Table) model.Object {
	o := model.Object{Floor: model.Stamp(floor), Fields: map[string]model.Field{}}
	for row := range t.Rows() {
		o.Fields[string(row.Name)] = model.Field{Value: string(row.Value), Stamp: model.Stamp(row.Stamp)}
	}
	return o
}

func documentOf(d rules.DocumentRef) model.Document {
	return model.Document{Index: d.Index, Hash: model.Hash(d.Hash)}
}

// facts is a state or a quarantine as lines of text, by subject.
type facts map[string]string

func (f facts) put(value any, subject string, key ...any) {
	f[fmt.Sprintf(subject, key...)] += fmt.Sprint(value)
}

func (want facts) differences(got facts) (lines []string) {
	both := maps.Clone(want)
	maps.Copy(both, got)
	for subject := range both {
		if want[subject] != got[subject] {
			lines = append(lines, fmt.Sprintf("%s\n   model:   %s\n   product: %s\n", subject, want[subject], got[subject]))
		}
	}
	slices.Sort(lines)
	return lines[:min(len(lines), 4)]
}

func modelFacts(s *model.State) facts {
	f := facts{}
	f.put(s.Meta, "meta")
	for id, h := range s.Holders {
		f.put(h, "holder %v", id)
	}
	for seat, c := range s.Contacts {
		f.put(c, "contact %v", seat)
	}
	for m := range s.Marks {
		f.put(true, "mark %v", m)
	}
	for subject, stamp := range s.Subjects {
		f.put(stamp, "subject %v", subject)
	}
	for p, c := range s.Cells {
		f.put(c, "cell %v", p)
	}
	for atom, h := range s.Holdings {
		for _, run := range slices.DeleteFunc(slices.Clone(s.Atoms), func(a model.Range) bool { return s.Holdings[a].Piece != h.Piece }).Runs() {
			if run.Contains(atom) {
				f.put([]any{run, h.Holder, h.Stamp, h.Evidence, h.Imported, h.Write}, "holding %v", atom)
			}
		}
		for _, n := range []model.Number{atom.First, atom.Last} {
			f.put([]any{h.Holder, s.Covering(atom)}, "lookup %v", model.Range{Family: atom.Family, First: n, Last: n})
		}
	}
	return f
}

func stateFacts(s *state.State, atoms model.Atoms) facts {
	f := facts{}
	split := func(theirs number.Range) model.Atoms {
		r := rangeOf(theirs)
		if !slices.Equal(atoms.In(r).Runs(), []model.Range{r}) {
			f.put(r, "a range whose end no entry names")
		}
		return atoms.In(r)
	}
	f.put(metaOf(int(s.Meta().Version), s.Meta().Context, s.Meta().NextImport, s.Meta().Trustees), "meta")
	for id, h := range s.Holders() {
		f.put(model.Holder{Object: objectOf(h.Floor, h.Fields), Thresholds: [...]model.Threshold{
			model.RoleEdit:     {Need: 1},
			model.RoleTransfer: {Need: int(h.Transfer.Need), Stamp: model.Stamp(h.Transfer.Stamp)},
			model.RoleManage:   {Need: int(h.Manage.Need), Stamp: model.Stamp(h.Manage.Stamp)},
		}, LastResort: h.LastResort, Imported: h.Imported, Write: model.Write(h.Last)}, "holder %v", model.Hash(id))
		contacts := maps.Collect(s.Tombstones(id))
		maps.Insert(contacts, s.Contacts(id))
		for k, c := range contacts {
			stamps := [...]model.Stamp{model.RoleEdit: model.Stamp(c.RoleStamps[0]), model.RoleTransfer: model.Stamp(c.RoleStamps[1]), model.RoleManage: model.Stamp(c.RoleStamps[2])}
			f.put(model.Contact{Live: c.Live, Floor: model.Stamp(c.Floor), Roles: byte(c.Roles), RoleStamps: stamps, Details: documentOf(c.Details), DetailsStamp: model.Stamp(c.DetailsStamp), Limit: rangeOf(c.Range), Write: model.Write(c.Last)}, "contact %v", model.Seat{Holder: model.Hash(id), Key: model.Key(k)})
		}
	}
	for m := range s.Marks() {
		f.put(true, "mark %v", model.Mark{Kind: byte(m.Kind), Holder: model.Hash(m.Holder), Hash: model.Hash(m.Hash), Index: m.Index})
	}
	for subject, stamp := range s.Orders() {
		f.put(model.Stamp(stamp), "subject %v", model.Hash(subject))
	}
	for _, family := range number.Families {
		for name, record := range s.Records(family.All()) {
			for piece := range record.Pieces(name) {
				c := piece.Cell.Open()
				for _, atom := range split(piece.Range) {
					f.put(model.Cell{Object: objectOf(c.Floor, c.Fields), Live: c.Live, Imported: c.Imported, Write: model.Write(c.Last)}, "cell %v", model.Place{Name: nameOf(name), Atom: atom})
				}
			}
		}
		for _, h := range s.Holdings(family.All(), nil) {
			var evidence []model.Document
			for _, e := range h.Evidence {
				evidence = append(evidence, documentOf(e))
			}
			for _, atom := range split(h.Range) {
				f.put([]any{rangeOf(h.Range), model.Hash(h.Holder), model.Stamp(h.Stamp), evidence, h.Imported, model.Write(h.Since)}, "holding %v", atom)
				for _, n := range []model.Number{atom.First, atom.Last} {
					f.put(lookup(s, model.Range{Family: atom.Family, First: n, Last: n}), "lookup %v", model.Range{Family: atom.Family, First: n, Last: n})
				}
			}
		}
	}
	return f
}

func lookup(s *state.State, r model.Range) any {
	a, err := s.Lookup(state.Query{Kind: state.QueryNumbers, Range: theirRange(r)})
	if err != nil || a.Holder == nil {
		return fmt.Sprint("no holder: ", err)
	}
	var names []model.Name
	for _, record := range a.Records {
		names = append(names, nameOf(record.Name))
	}
	return []any{model.Hash(a.Holder.ID), names}
}

func quarantineFacts(q model.Quarantine, causes map[uint64][]uint64, root model.Hash) facts {
	f := facts{"verdicts' root": root.String()}
	for _, v := range q {
		f.put([]any{v, causes[v.Index]}, "verdict %9d", v.Index)
	}
	return f
}

func modelVerdictFacts(q model.Quarantine) facts { return quarantineFacts(q, q.Causes(), q.Root()) }

func quarantineOf(list verdict.List) (q model.Quarantine) {
	for _, theirs := range list {
		v := model.Verdict{Index: theirs.Index, ID: model.Hash(theirs.ID), Class: model.Class(theirs.Class), Fault: model.Fault(theirs.Fault), Links: theirs.ReliedOn}
		for _, r := range theirs.Skipped {
			v.Skipped = append(v.Skipped, rangeOf(r))
		}
		q = append(q, v)
	}
	return q
}

func verdictFacts(list verdict.List) facts {
	return quarantineFacts(quarantineOf(list), list.Causes(), model.Hash(list.Root()))
}

var filler = entry.Seal([32]byte{})

// A Job is one replay that is put to the product and to the model.
type Job struct {
	replay.Log
	replay.Options
	// Earlier, if not nil, is the latest recovery's quarantine.
	Earlier verdict.List
}

// Replay gives the product's result.
func (j Job) Replay(ctx context.Context) (*replay.Result, error) {
	if j.Earlier != nil {
		j.Certified = j.Earlier.Store()
	}
	return replay.Replay(ctx, j.Log, j.Options)
}

// Job replays the first size entries under the first so many epochs.
func (h *History) Job(size uint64, epochs int) Job {
	return Job{Log: replay.Log{Size: size, Epochs: h.Epochs[:epochs], NewReader: func() replay.Reader {
		var chunk [][]byte
		return func(_ context.Context, first, count uint64) ([][]byte, error) {
			chunk = slices.Grow(chunk[:0], int(count))[:count]
			for i := range chunk {
				chunk[i] = filler
			}
			for index, b := range h.Entries {
				if first <= index && index < first+count {
					chunk[index-first] = b
				}
			}
			return chunk, nil
		}
	}}}
}

func epochsOf(job Job) (epochs []model.Epoch) {
	for _, e := range job.Epochs {
		epochs = append(epochs, epochOf(e))
	}
	return epochs
}

func expect(l *model.Log, job Job) (*model.State, model.Quarantine) {
	judged := *l
	judged.Newest = cmp.Or(int(job.Rules), l.Newest)
	return judged.Replay(job.Size, epochsOf(job), rulingOf(job.Pending), quarantineOf(job.Earlier))
}

// misremarked lists the first differences in the kinds of irregular changes, and in late orders, since the latest recovery.
func misremarked(s *model.State, job Job, got *replay.Result) []string {
	want, remarked := facts{}, facts{}
	for index, kind := range s.Irregular {
		want.put(kind, "irregular change %9d", index)
	}
	recent, late := model.LatestRecovery(epochsOf(job)), got.LateOrders()
	for _, index := range s.LateOrders {
		if index >= recent {
			want.put(true, "late order %9d", index)
		}
	}
	for r := range got.Remarks(recent) {
		if late(r) {
			remarked.put(true, "late order %9d", r.Index)
		}
		if r.Irregular != rules.Regular {
			remarked.put(r.Irregular, "irregular change %9d", r.Index)
		}
	}
	return want.differences(remarked)
}

// disagreement lists the first differences between the model's outcome and the product's.
func disagreement(s *model.State, q model.Quarantine, got *replay.Result) []string {
	if lines := modelVerdictFacts(q).differences(verdictFacts(got.Quarantine)); len(lines) > 0 {
		return lines
	}
	want, have := modelFacts(s), stateFacts(got.State, s.Atoms)
	putSets(want, have, s, got.State)
	want.put(s.Root(), "the state's root")
	have.put(model.Hash(got.State.Root()), "the state's root")
	return want.differences(have)
}
