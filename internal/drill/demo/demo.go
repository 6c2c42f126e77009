// Package demo tells Cadastre's story on real processes: a registry is founded
// and used, an intruder corrupts it, and a recovery proves what is legitimate.
// Every verdict is compared with what the intruder planted.
package demo

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

const (
	forgedTransfers = 5000
	witnessesDown   = 12
)

// Options say where and on what data to run.
type Options struct {
	Dir     string
	Imports []string
	// ImportOptions are the operator's decisions about those files.
	ImportOptions importer.Options
	Seed          uint64
	// Narration receives the story as it happens.
	Narration io.Writer
}

// Result is how the story ended.
type Result struct {
	Quarantined   int `json:"quarantined"`
	Unwitnessed   int `json:"unwitnessed"`
	WrongVerdicts int `json:"wrong_verdicts"`
	// Wrong describes each wrong verdict.
	Wrong       []string `json:"wrong,omitempty"`
	Trust       string   `json:"trust"`
	Certificate string   `json:"certificate"`
	Report      string   `json:"report"`
	Seconds     float64  `json:"seconds"`
}

// story is the state of one run.
type story struct {
	Options
	ctx     context.Context
	cluster *cluster.Cluster
	client  *client.Client

	trustees          []*sig.PrivateKey
	registrar, logKey *sig.PrivateKey

	victim, buyer, thief member
	bystanders           []member
	// stolen is the blocks that the intruder takes, and kept what the victim keeps.
	stolen []number.Range
	kept   number.Range
	// evidence is the honest sale's, which the intruder alters.
	evidence      entry.Document
	evidenceIndex uint64

	// base is the size that the trustees vouched for.
	base uint64

	forgedContact uint64
	planted       verdict.List
	unwitnessed   []entry.ID
	result        Result
}

// member is a holder, its key, and one of its blocks.
type member struct {
	id     entry.HolderID
	handle string
	key    *sig.PrivateKey
	block  number.Range
}

// Run tells the story. It leaves the files in o.Dir, and no process.
func Run(ctx context.Context, o Options) (_ *Result, err error) {
	start := time.Now()
	s := &story{Options: o, ctx: ctx}
	defer func() {
		if s.client != nil {
			s.client.Close()
		}
		if s.cluster != nil {
			err = errors.Join(err, s.cluster.Down())
		}
	}()
	for i, act := range []struct {
		title string
		play  func() error
	}{
		{"A registry is founded", s.found},
		{"Its members go about their business", s.work},
		{"The trustees sit, as they do every few months", s.sit},
		{"An intruder has the log key, the registrar's key and root on every replica", s.intrude},
		{"Nobody notices, and business goes on", s.carryOn},
		{"The trustees recover the registry", s.recover},
		{"Anyone can check the result", s.confirm},
	} {
		fmt.Fprintf(o.Narration, "\n%d. %s  [%.0f s]\n", i+1, act.title, time.Since(start).Seconds())
		if err := act.play(); err != nil {
			return nil, fmt.Errorf("in step %d: %w", i+1, err)
		}
	}
	s.result.Seconds = time.Since(start).Seconds()
	return &s.result, nil
}

func (s *story) say(format string, args ...any) {
	fmt.Fprintf(s.Narration, "   "+format+"\n", args...)
}

// quote shows a command's output under the narration.
func (s *story) quote(output string) {
	for line := range strings.Lines(output) {
		fmt.Fprint(s.Narration, "   | ", line)
	}
}

func (s *story) path(name string) string { return filepath.Join(s.cluster.Dir, name) }

func (s *story) key(name string) *sig.PrivateKey {
	return sig.KeyFromSeed(sha256.Sum256(fmt.Appendf(nil, "demo %d %s", s.Seed, name)))
}

// cadastre runs the real program. With a result, it decodes the JSON output there.
func (s *story) cadastre(result any, args ...string) (stdout string, err error) {
	binary, err := s.cluster.Binary(s.ctx)
	if err != nil {
		return "", err
	}
	if result != nil {
		args = append(args, "--json")
	}
	var out, progress bytes.Buffer
	cmd := exec.CommandContext(s.ctx, binary, args...)
	cmd.Stdout, cmd.Stderr = &out, &progress
	if err := cmd.Run(); err != nil {
		return "", fmt.Errorf("cadastre %s: %w:\n%s", args[0], err, &progress)
	}
	if result != nil {
		err = json.Unmarshal(out.Bytes(), result)
	}
	return out.String(), err
}

// show makes a verified lookup, and requires it to name the holder.
func (s *story) show(r number.Range, want member) error {
	answer, err := s.client.Find(s.ctx, r.String())
	if err != nil {
		return err
	}
	if answer.Holder == nil || answer.Holder.ID != want.id {
		return fmt.Errorf("%s should be held by %s, but the answer is %+v", r, want.handle, answer.Holder)
	}
	s.say("Verified lookup at checkpoint %s: %s is held by %s.", answer.Head.Number, r, answer.Holder.Handle)
	return nil
}

func keys(list ...*sig.PrivateKey) []*sig.PrivateKey { return list }

func assignment(action entry.Code, m member, r number.Range, field, value string) *entry.RecordOp {
	name := entry.Name{Kind: entry.KindAssignment, Range: r}
	return &entry.RecordOp{Action: action, Holder: m.id, Name: name, Addresses: r, Fields: entry.Fields{}.With(field, value)}
}

func enrolment(m member, name string) *entry.Enrol {
	contacts := []entry.Contact{{Key: m.key.Public(), Roles: entry.AllRoles}}
	return &entry.Enrol{
		Fields: entry.NewFields(map[string]string{entry.FieldHandle: m.handle, "name": name}),
		Setup:  entry.Setup{Contacts: contacts, TransferThreshold: 1, ManageThreshold: 1}, LastResort: true,
	}
}
