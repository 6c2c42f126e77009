package trust

import (
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/rules"
)

func (r *Record) body() *text {
	t := new(text)
	t.line("cadastre record v%d", r.Version())
	t.line("registry %s", r.Registry)
	t.line("epoch %d", r.Epoch)
	t.line("kind %s", r.Kind)
	optional := func(keyword string, h Hash) {
		if h != (Hash{}) {
			t.line("%s %s", keyword, h)
		}
	}
	optional("previous", r.Previous)
	t.line("head %d %s", r.Head.Size, r.Head.Root)
	for _, h := range r.Edge {
		t.line("edge %s", h)
	}
	if r.Escrow != nil {
		t.line("escrow %s", base64.StdEncoding.EncodeToString(r.Escrow.Bytes()))
	}
	r.Config.write(t)
	if len(r.Pool.Contacts) > 0 {
		t.json("pool", r.Pool)
	}
	for _, key := range r.Operators {
		t.line("operator %s", key)
	}
	optional("import", r.Import)
	optional("state-root", r.StateRoot)
	optional("quarantine-root", r.QuarantineRoot)
	optional("verdict-index", r.VerdictIndex)
	optional("adopted-quarantine", r.Adopted)
	for _, theft := range r.Ruling.Stolen {
		t.json("stolen", theft)
	}
	for _, void := range r.Ruling.Void {
		t.line("void %d %s", void.Index, void.ID)
	}
	if r.Ruling.VoidIrregular != nil {
		t.json("void-irregular", r.Ruling.VoidIrregular)
	}
	if r.KeptIrregular > 0 {
		t.line("kept-irregular %d", r.KeptIrregular)
	}
	for _, h := range r.Lost {
		t.line("lost %d %d %s", h.First, h.End, h.Hash)
	}
	for _, b := range r.Abandoned {
		t.line("abandoned %d %s", b.Size, b.Root)
	}
	// The empty tree, which no head can leave out, starts the unsaved branches. A reader that
	// knows of none still accepts the record, and errs by taking them as given up.
	if len(r.Unsaved) > 0 {
		for _, b := range slices.Concat([]checkpoint.Tree{checkpoint.EmptyTree()}, r.Unsaved) {
			t.line("abandoned %d %s", b.Size, b.Root)
		}
	}
	for _, b := range r.Bases {
		t.line("base %d %s %d %s", b.Size, b.Digest, b.Epoch, strings.Join(b.Signers, " "))
	}
	if r.Fence != nil {
		t.line("fence %+q", r.Fence.Reason)
		r.Fence.Signatures.write(t, "fence-signature")
	}
	for _, a := range r.Answers {
		a.write(t)
	}
	return t
}

// Marshal implements Statement. These are also the record's bytes in the log.
func (r *Record) Marshal() []byte {
	t := r.body()
	r.Signatures.write(t, "signature")
	return t.Bytes()
}

// MarshalText makes a record one string in JSON.
func (r *Record) MarshalText() ([]byte, error) { return r.Marshal(), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Record) UnmarshalText(file []byte) error {
	parsed, err := ParseRecord(file)
	if err == nil {
		*r = *parsed
	}
	return err
}

// ParseRecord reads what Record.Marshal writes. It checks no signature.
func ParseRecord(file []byte) (*Record, error) {
	s, err := onlySection(file, recordHeader)
	if err != nil {
		return nil, err
	}
	r, err := readRecord(s)
	if err != nil {
		return nil, err
	}
	r.readComments(file)
	return r, nil
}

func readRecord(s section) (*Record, error) {
	r, config := &Record{V2: s[0].text != recordHeader}, newConfigReader()
	if err := s.each(func(keyword string, l *line) { r.read(keyword, l, config) }); err != nil {
		return nil, err
	}
	r.Config = config.Config
	if i := slices.Index(r.Abandoned, checkpoint.EmptyTree()); i >= 0 && i+1 < len(r.Abandoned) {
		r.Abandoned, r.Unsaved = r.Abandoned[:i:i], r.Abandoned[i+1:]
	}
	if err := s.matches(r.Marshal()); err != nil {
		return nil, err
	}
	return r, r.Check()
}

func (r *Record) read(keyword string, l *line, config *configReader) {
	switch keyword {
	case "registry":
		r.Registry = l.word()
	case "epoch":
		r.Epoch = l.uint()
	case "kind":
		r.Kind = Kind(l.word())
	case "previous":
		r.Previous = l.hash()
	case "head":
		r.Head = l.tree()
	case "edge":
		r.Edge = append(r.Edge, l.root())
	case "base":
		r.Bases = append(r.Bases, l.signedBase())
	case "escrow":
		r.Escrow = l.note()
	case "pool":
		l.json(&r.Pool)
	case "operator":
		r.Operators = append(r.Operators, l.key())
	case "import":
		r.Import = l.hash()
	case "state-root":
		r.StateRoot = l.hash()
	case "quarantine-root":
		r.QuarantineRoot = l.hash()
	case "verdict-index":
		r.VerdictIndex = l.hash()
	case "adopted-quarantine":
		r.Adopted = l.hash()
	case "stolen":
		var theft rules.Theft
		l.json(&theft)
		r.Ruling.Stolen = append(r.Ruling.Stolen, theft)
	case "void":
		r.Ruling.Void = append(r.Ruling.Void, rules.Void{Index: l.uint(), ID: l.hash()})
	case "void-irregular":
		l.json(&r.Ruling.VoidIrregular)
	case "kept-irregular":
		r.KeptIrregular = l.uint()
	case "lost":
		r.Lost = append(r.Lost, Hole{l.uint(), l.uint(), l.root()})
	case "abandoned":
		r.Abandoned = append(r.Abandoned, l.tree())
	case "fence":
		r.Fence = &Fence{Registry: r.Registry, Epoch: r.Epoch - 1, Record: r.Previous, Reason: l.quoted()}
	case "fence-signature":
		if r.Fence == nil {
			l.fail(errors.New("no fence line before it"))
			return
		}
		r.Fence.Signatures.read(l)
	case "answer":
		r.Answers = append(r.Answers, readAnswer(l))
	case "signature":
		r.Signatures.read(l)
	default:
		config.read(keyword, l)
	}
}
