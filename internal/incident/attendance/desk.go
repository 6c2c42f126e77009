package attendance

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Desk is what attending keeps in a trustee's directory, beside the audit.
type Desk string

// The files that a trustee may put in the directory itself. The first two have the same names in ToSign and Signed.
const (
	FenceFile  = "fence"
	RecordFile = "record"
	RulingFile = "ruling.json" // for a fence that has no proposal

	// ToSign has only what the person has said yes to, and the PassFile of an offline key.
	ToSign   = "to-sign"
	PassFile = "pass"
	// Signed has the signed copies, under any name.
	Signed = "signed"

	notesFile  = "attendance.json"
	deputyFile = "deputy.key"
)

// Path returns that of a file on the desk.
func (d Desk) Path(names ...string) string { return filepath.Join(string(d), filepath.Join(names...)) }

// Notes are what a program that was killed needs, beside the signed copies and the audit's progress.
type Notes struct {
	// Epoch is the one whose end was proposed, and Time is when the notes last changed. Finished says that the next has opened.
	Epoch    uint64    `json:"epoch"`
	Time     time.Time `json:"time"`
	Finished bool      `json:"finished,omitempty"`
	// Ruling is the last that the audit followed, or nil. To start under another would repeat a replay.
	Ruling *ruling.Draft `json:"ruling,omitempty"`
	// Shown is the last fence that the person answered about, or nil.
	Shown *Shown `json:"shown,omitempty"`
}

// Notes returns the zero value if there are none, and with any error.
func (d Desk) Notes() (Notes, error) {
	var n Notes
	if err := workdir.ReadJSON(string(d), notesFile, &n); err != nil {
		return Notes{}, err
	}
	return n, nil
}

// Note replaces the notes.
func (d Desk) Note(n Notes) error {
	n.Time = time.Now().UTC().Truncate(time.Second)
	return workdir.WriteJSON(string(d), notesFile, n, 0o644)
}

// Put writes a file in ToSign or Signed.
func (d Desk) Put(folder, name string, data []byte) error {
	if err := durable.MkdirAll(d.Path(folder), 0o755); err != nil {
		return err
	}
	return durable.WriteFile(d.Path(folder, name), data, 0o644)
}

// NameOf is the name of a statement's file.
func NameOf(s trust.Statement) string {
	if _, isFence := s.(*trust.Fence); isFence {
		return FenceFile
	}
	return RecordFile
}

// Stamp changes whenever a file does that Read or Box would look at.
func (d Desk) Stamp() string {
	var stamp strings.Builder
	for _, path := range append(d.copies(), d.Path(RulingFile)) {
		if info, err := os.Stat(path); err == nil {
			fmt.Fprintln(&stamp, path, info.Size(), info.ModTime().UnixNano())
		}
	}
	return stamp.String()
}

// copies are the files that may have the trustee's signature.
func (d Desk) copies() []string {
	paths := []string{d.Path(FenceFile), d.Path(RecordFile), d.Path(ToSign, FenceFile), d.Path(ToSign, RecordFile), d.Path(ToSign, PassFile)}
	files, _ := os.ReadDir(d.Path(Signed)) // there need be none
	for _, f := range files {
		if !f.IsDir() && f.Name()[0] != '.' {
			paths = append(paths, d.Path(Signed, f.Name()))
		}
	}
	return paths
}

// Papers are what the desk has for one epoch. Each may be nil.
type Papers struct {
	// These came by hand.
	Fence  *trust.Fence
	Record *trust.Record
	Ruling *ruling.Draft
	// Mine have the trustee's signature, which has been checked.
	Mine []trust.Statement
}

// Read returns the papers that would end e, and passes over earlier epochs'. The error is about those that it left out.
func (d Desk) Read(e *trust.Epoch, trustee sig.PublicKey) (p Papers, problems error) {
	problem := func(path string, err error) {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			problems = errors.Join(problems, fmt.Errorf("%s is passed over: %w", path, err))
		}
	}
	for _, path := range d.copies() {
		file, err := bounded.ReadFile(path, trust.MaxFileBytes)
		if _, notPass := mailbox.ParsePass(file); notPass == nil {
			continue
		}
		var s trust.Statement
		if err == nil {
			s, err = trust.ParseStatement(file)
		}
		if problem(path, err); err != nil || closes(s) < e.Number {
			continue
		}
		isMine := slices.ContainsFunc(e.Config.Signers(s), func(t trust.Trustee) bool { return t.Key == trustee })
		switch record, isRecord := s.(*trust.Record); {
		case isRecord && record.Previous != e.Digest || !isRecord && s.(*trust.Fence).Record != e.Digest:
			problem(path, fmt.Errorf("it does not close %s", e.Origin))
			continue
		case !isMine && filepath.Dir(path) == d.Path(Signed):
			problem(path, errors.New("it lacks your signature"))
		case filepath.Dir(path) != d.Path():
		case isRecord:
			p.Record = record
		default:
			p.Fence = s.(*trust.Fence)
		}
		if isMine {
			p.Mine = append(p.Mine, s)
		}
	}
	draft, err := load(d.Path(RulingFile), ruling.ParseDraft)
	if problem(d.Path(RulingFile), err); err == nil {
		p.Ruling = &draft
	}
	return p, problems
}

func load[T any](path string, parse func([]byte) (T, error)) (value T, _ error) {
	file, err := bounded.ReadFile(path, trust.MaxFileBytes)
	if err != nil {
		return value, err
	}
	return parse(file)
}

// closes returns the epoch that a fence or a record ends.
func closes(s trust.Statement) uint64 {
	if fence, ok := s.(*trust.Fence); ok {
		return fence.Epoch
	}
	return max(s.(*trust.Record).Epoch, 1) - 1
}

// MyRecord returns the record that the trustee has signed, or nil. Of two copies it takes one whose order is signed too.
func (p Papers) MyRecord() (mine *trust.Record) {
	for _, s := range p.Mine {
		if r, ok := s.(*trust.Record); ok && (mine == nil || ceremony.OrderSigners(r, ceremony.Enclosed(r)...) > ceremony.OrderSigners(mine, ceremony.Enclosed(mine)...)) {
			mine = r
		}
	}
	return mine
}

// ErrNoPass means that the offline key has yet to sign the PassFile in ToSign.
var ErrNoPass = errors.New("no signed pass")

// Box opens the mailbox for an offline key, with a deputy that stays on the desk.
func (d Desk) Box(chain *trust.Chain, trustee sig.PublicKey) (*mailbox.Box, error) {
	deputy, err := sig.ReadKeyFile(d.Path(deputyFile))
	if errors.Is(err, fs.ErrNotExist) {
		deputy = sig.GenerateKey()
		err = sig.WriteKeyFile(d.Path(deputyFile), deputy)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: delete that file, and have your key sign a new pass", err)
	}
	wanted, isWritten := mailbox.NewPass(chain, mailbox.Trustee, trustee, deputy.Public()), false
	for _, path := range d.copies() {
		pass, err := load(path, mailbox.ParsePass)
		if wanted.Signature = pass.Signature; err != nil || pass != wanted {
			continue
		}
		if pass.Signed() {
			return mailbox.OpenWith(chain, pass, deputy)
		}
		isWritten = isWritten || path == d.Path(ToSign, PassFile)
	}
	if isWritten {
		return nil, ErrNoPass
	}
	wanted.Signature = sig.Signature{}
	return nil, cmp.Or(durable.MkdirAll(d.Path(Signed), 0o755), d.Put(ToSign, PassFile, wanted.Text()), ErrNoPass)
}
