package proof_test

import (
	"crypto/sha256"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/mirror/proof"
	"meridian.example/cadastre/internal/testenv/scenario"
)

// A command is "VERB LOG". A log has a letter for each entry, and "-" is the empty one.
// An entry in upper case comes without its document. See scene.do for the verbs.
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(*testing.T) scenario.Player {
		s := new(scene)
		return func(verb string, a scenario.Arguments) string { return s.do(verb, strings.Trim(a.Words[0], "-")) }
	})
}

// A scene is a mirror. All but its notes is on its disk.
type scene struct {
	notes           proof.Notes
	head, last, log string
	kept            []proof.Note
}

var needs = map[proof.Need]string{proof.Nothing: "yes", proof.Votes: "needs votes", proof.Saved: "needs saved"}

func tree(log string) checkpoint.Tree {
	return checkpoint.Tree{Size: uint64(len(log)), Root: sha256.Sum256([]byte(log))}
}

func (s *scene) holds(t checkpoint.Tree) bool {
	return t.Size <= uint64(len(s.log)) && tree(s.log[:t.Size]) == t
}

func (s *scene) keep(n proof.Note) error {
	s.kept = append(s.kept, n)
	return nil
}

func (s *scene) do(verb, log string) string {
	switch verb {
	case "found": // a mirror that holds the head of an epoch
		*s = scene{head: log, last: log, log: log}
		s.restart()
	case "restart":
		s.restart()
	case "votes":
		s.notes.Vote(tree(log))
	case "witnessed", "saved":
		note := &checkpoint.Signed{Checkpoint: checkpoint.Checkpoint{Tree: tree(log)}}
		_ = s.notes.Show(proof.Note{Signed: note, Full: verb == "saved"}, s.holds, s.keep)
	case "upload", "upload-named":
		return s.upload(log, verb == "upload-named")
	case "cosign":
		_ = s.notes.Review(s.holds, s.keep)
		need := s.notes.ToCosign(tree(s.last), tree(log))
		if need == proof.Nothing {
			s.last = log
		}
		return needs[need]
	default:
		return "no such command"
	}
	return ""
}

func (s *scene) restart() {
	s.notes = proof.New(tree(s.head))
	for _, n := range s.kept {
		_ = s.notes.Show(n, s.holds, func(proof.Note) error { return nil })
	}
}

func (s *scene) upload(log string, named bool) string {
	for i := range len(log) {
		if i < len(s.log) && s.log[i] != log[i] {
			if need := s.notes.ToReplace(tree(s.last), tree(log), named); need != proof.Nothing {
				return needs[need]
			}
			s.log = s.log[:i]
			s.notes.Cut(uint64(i))
		}
		if i == len(s.log) {
			if log[i] < 'a' && !s.notes.Spare(uint64(i)) {
				return "needs document"
			}
			s.log = log[:i+1]
		}
	}
	return "yes"
}
