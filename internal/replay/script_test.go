package replay

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// script builds a log from a scenario file. See testdata/README.md.
type script struct {
	t       *testing.T
	log     [][]byte
	epochs  []rules.Epoch
	ruling  rules.Ruling
	holders map[string]entry.HolderID
	labels  map[string]uint64
	// drafts are signed, and not logged until they are sent.
	drafts map[string][]byte
	// want is the expected verdict of each entry, and facts the lines about the end state.
	want  map[uint64]string
	facts [][]string
}

func key(name string) *sig.PrivateKey { return sig.KeyFromSeed(sha256.Sum256([]byte(name))) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func parseScript(t *testing.T, text string) *script { return parseSpaced(t, text, false) }

// isShared reports whether the holdings stage can share out a chunk with this line in it.
func isShared(words []string) bool {
	line := " " + strings.Join(words, " ") + " "
	return !regexp.MustCompile(`t[123]| (pool|junk|recover|upkeep|send|again) `).MatchString(line) || strings.Contains(line, " transfer pool ") && !strings.Contains(line, "t1")
}

// parseSpaced, if spaced is set, puts holes around each line that is not shared, so
// that the others lie in chunks of their own.
func parseSpaced(t *testing.T, text string, spaced bool) *script {
	s := &script{t: t, holders: map[string]entry.HolderID{"pool": entry.Pool}, labels: map[string]uint64{}, want: map[uint64]string{}, drafts: map[string][]byte{}}
	s.openEpoch("registrar")
	wasShared := false
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		line, want, skipped := strings.Cut(line, "=>")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if shared := isShared(words); spaced && shared != wasShared {
			s.log, wasShared = append(s.log, make([][]byte, ChunkSize+1-s.size()%ChunkSize)...), shared
		}
		if label, ok := strings.CutSuffix(words[0], ":"); ok {
			s.labels[label], words = s.size(), words[1:]
		}
		if skipped {
			s.want[s.size()] = strings.Join(strings.Fields(want), " ")
		}
		s.step(words)
	}
	return s
}

func (s *script) size() uint64 { return uint64(len(s.log)) }

func (s *script) openEpoch(registrar string) {
	s.epochs = append(s.epochs, rules.Epoch{
		Index: s.size(), Version: rules.Version, Context: entry.Hash{byte(len(s.epochs) + 1)}, Ruling: s.ruling,
		Trustees: entry.Trustees{Keys: []sig.PublicKey{key("t1").Public(), key("t2").Public(), key("t3").Public()}, Threshold: 2},
		Pool:     setup(registrar),
	})
	s.log, s.ruling = append(s.log, entry.EpochParts([]byte("record"))...), rules.Ruling{}
}

func setup(keys ...string) *entry.Setup {
	setup := &entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
	for _, name := range keys {
		setup.Contacts = append(setup.Contacts, entry.Contact{Key: key(name).Public(), Roles: entry.AllRoles})
	}
	return setup
}

func (s *script) change(label string) *entry.Change {
	return must(entry.ParseChange(s.log[s.labels[label]]))
}

func (s *script) step(w []string) {
	switch w[0] {
	case "holds", "shows":
		s.facts = append(s.facts, w)
	case "again":
		s.log = append(s.log, s.log[s.labels[w[1]]])
	case "draft":
		s.step(w[2:])
		s.drafts[w[1]], s.log = s.log[s.size()-1], s.log[:s.size()-1]
	case "send":
		s.log = append(s.log, s.drafts[w[1]])
	case "upkeep":
		last := s.epochs[len(s.epochs)-1]
		s.epochs = append(s.epochs, rules.Epoch{Index: s.size(), Version: must(strconv.ParseUint(w[1], 10, 64)), Context: last.Context, Trustees: last.Trustees})
		s.log = append(s.log, entry.EpochParts([]byte("record"))...)
	case "times":
		for range must(strconv.Atoi(w[1])) {
			s.step(w[2:])
		}
	case "junk":
		s.log = append(s.log, []byte(w[1]))
	case "pass":
		s.log = append(s.log, slices.Repeat([][]byte{entry.Seal(entry.Hash{})}, must(strconv.Atoi(w[1])))...)
	case "stolen":
		theft := rules.Theft{Key: key(w[1]).Public(), From: s.labels[w[2]]}
		for _, label := range w[3:] {
			theft.Except = append(theft.Except, s.labels[label])
		}
		s.ruling.Stolen = append(s.ruling.Stolen, theft)
	case "void":
		s.ruling.Void = append(s.ruling.Void, rules.Void{Index: s.labels[w[1]], ID: s.change(w[1]).ID()})
	case "recover":
		s.openEpoch(w[1])
	default:
		c := &entry.Change{Context: s.epochs[len(s.epochs)-1].Context, Stamp: entry.Stamp{Seen: s.size()}, Op: s.op(w[1], w[2:])}
		for name := range strings.SplitSeq(w[0], "+") {
			name, spoiled := strings.CutSuffix(name, "!")
			if c.Sign(key(name)); spoiled {
				c.Signatures[len(c.Signatures)-1].Value[40] ^= 1
			}
		}
		if w[1] == "enrol" {
			s.holders[w[2]] = c.ID()
		}
		s.log = append(s.log, c.Bytes())
	}
}

func (s *script) op(verb string, w []string) entry.Op {
	holder := s.holders[w[0]]
	switch verb {
	case "enrol":
		return &entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, w[0]), Setup: *setup(w[1:]...), LastResort: true}
	case "contact":
		return &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: key(w[1]).Public(), Roles: must(entry.ParseRoles(w[2]))}}
	case "remove":
		return &entry.RemoveContact{Holder: holder, Key: key(w[1]).Public()}
	case "set":
		name, value, _ := strings.Cut(w[1], "=")
		return &entry.SetFields{Holder: holder, Fields: entry.Fields{}.With(name, value)}
	case "details":
		return &entry.SetDetails{Holder: holder, Key: key(w[1]).Public()}
	case "replace":
		return &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder}, {Holder: holder, Key: key(w[1]).Public()}}}
	case "withdraw":
		return &entry.Withdraw{Holder: holder, Transfer: must(entry.ParseChange(s.drafts[w[1]])).ID()}
	case "grant", "revoke":
		return &entry.SetRole{Holder: holder, Key: key(w[1]).Public(), Role: must(entry.ParseRoles(w[2])), Grant: verb == "grant"}
	case "threshold":
		return &entry.SetThreshold{Holder: holder, Role: must(entry.ParseRoles(w[1])), Need: uint8(must(strconv.Atoi(w[2])))}
	case "add":
		return &entry.AddNumbers{Range: must(number.Parse(w[0]))}
	case "transfer":
		var expires uint64
		if i := slices.Index(w, "until"); i >= 0 {
			expires = must(strconv.ParseUint(w[i+1], 10, 64))
		}
		return &entry.Transfer{Expires: expires, From: holder, To: s.holders[w[1]], Range: must(number.Parse(w[2])), KeepAssignments: slices.Contains(w, "keep")}
	}
	code, ok := map[string]entry.Code{"create": entry.CodeCreateRecord, "edit": entry.CodeEditRecord, "delete": entry.CodeDeleteRecord}[verb]
	if !ok {
		s.t.Fatalf("unknown operation %q", verb)
	}
	name, addresses := recordName(w[1])
	fields := map[string]string{}
	for _, pair := range w[2:] {
		name, value, _ := strings.Cut(pair, "=")
		fields[name] = value
	}
	return &entry.RecordOp{Action: code, Holder: holder, Name: name, Addresses: addresses, Fields: entry.NewFields(fields)}
}

func recordName(text string) (entry.Name, number.Range) {
	whole, part, narrowed := strings.Cut(text, "@")
	whole, isOwn := strings.CutPrefix(whole, "own:")
	name := entry.Name{Kind: entry.KindAssignment, Range: must(number.Parse(whole))}
	if isOwn {
		name.Kind = entry.KindHolding
	}
	if narrowed {
		return name, must(number.Parse(part))
	}
	return name, name.Range
}

// check compares a result with the scenario's expectations.
func (s *script) check(r *Result) {
	s.t.Helper()
	names := map[uint64]string{}
	for label, index := range s.labels {
		names[index] = label
	}
	for index := range s.size() {
		var got []string
		if v := r.Quarantine.Find(index); v != nil {
			got = []string{v.Class.String(), v.Fault.String()}
			for _, link := range v.ReliedOn {
				got = append(got, names[link])
			}
			for _, skipped := range v.Skipped {
				got = append(got, "at", skipped.String())
			}
		}
		if text := strings.Join(got, " "); text != s.want[index] {
			s.t.Errorf("entry %d (%s): got %q, want %q", index, names[index], text, s.want[index])
		}
	}
	txn := r.State.Begin()
	for _, w := range s.facts {
		name, at := recordName(w[1])
		var got []string
		if w[0] == "holds" {
			for _, h := range txn.Holdings(at, nil) {
				holder, _ := txn.Holder(h.Holder)
				got = append(got, holder.Handle())
			}
		}
		for p := range txn.Record(name).Pieces(name) {
			if w[0] == "shows" && p.Cell.Live() && p.Range.Overlaps(at) {
				got = append(got, strings.TrimPrefix(fmt.Sprint(p.Cell.Open().Fields.Map()), "map"))
			}
		}
		if text := strings.Join(slices.Compact(got), " "); text != strings.Join(w[2:], " ") {
			s.t.Errorf("%q: got %q", w, text)
		}
	}
}
