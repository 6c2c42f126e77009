package tally_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
	"meridian.example/cadastre/internal/testenv/scenario"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestScenarios(t *testing.T) {
	scenario.Run(t, func(t *testing.T) scenario.Player { return (&scene{t: t}).do })
}

var (
	began      = time.Unix(1_800_000_000, 0)
	log        = tt.NewLog(20, 20)
	milestones = [tally.Milestones]string{"voted", "escrowed", "stock", "witnessed", "timely", "saved", "tried"}
)

type scene struct {
	t       *testing.T
	signed  *checkpoint.Signed
	tally   *tally.Tally
	reached [tally.Milestones]bool
	where   *tally.Whereabouts
}

func signed(size uint64) *checkpoint.Signed {
	return checkpoint.NewSigner("registry.example/1", tt.Key("log")).Sign(log.Tree(size))
}

// do answers a question, or plays an event and answers with the milestones that it brought.
func (s *scene) do(command string, a scenario.Arguments) string {
	switch command {
	case "wants":
		wants := s.tally.Wants(a.Words[0])
		return scenario.Those(map[string]bool{"vote": wants.Vote, "cosignature": wants.Cosignature})
	case "note":
		return signers(map[string]*checkpoint.Signed{
			"votes": s.tally.Votes(), "escrowed": s.tally.EscrowedNote(), "saved": s.tally.SavedNote(),
			"cosigned": s.tally.CosignedNote(),
		}[a.Words[0]])
	case "short":
		return s.tally.Shortfall()
	case "guess":
		s.where = tally.NewWhereabouts(a.Number("size"), int(a.Number("most")))
	case "sent":
		s.where.Sent(a.Number("size"))
	case "heard":
		s.where.Heard(a.Number("last"), a.Number("voted"), slices.DeleteFunc([]uint64{a.Number("need")}, func(n uint64) bool { return n == 0 }))
	case "proofs":
		return strings.Trim(fmt.Sprint(s.where.Below(a.Number("to"))), "[]")
	default:
		s.play(command, a)
		return s.news()
	}
	return ""
}

func (s *scene) play(command string, a scenario.Arguments) {
	switch command {
	case "round":
		s.signed, s.reached = signed(10), [tally.Milestones]bool{}
		s.tally = tally.New(s.signed, tally.Plan{
			CopyFirst: a.Has("copy-first"), Began: began,
			Witnesses: tally.Group{Members: 7, Quorum: 5}, Mirrors: tally.Group{Members: 3, Quorum: 2},
		})
	case "escrow":
		note := signed(a.Number("size"))
		s.tally.Escrow(note.With(s.line("m1", 0), s.line("m3", 0)))
	case "after":
		s.tally.Elapsed(a.Time("time"))
	default:
		for _, name := range a.Words {
			if !strings.Contains(name, "=") {
				s.reply(command, name, s.line(name, a.Time("behind")))
			}
		}
	}
}

// reply plays what one cosigner did. Mirrors' names start with m, and stock witnesses' with s.
func (s *scene) reply(command, name string, line checkpoint.Signature) {
	switch mirror := name[0] == 'm'; {
	case command == "vote":
		s.tally.Vote(line)
	case command == "cosign" && mirror:
		s.tally.Mirror(line)
	case command == "cosign":
		s.tally.Cosign(line, name[0] == 's')
	case command == "copy":
		s.tally.Fed(name)
	case command == "paused":
		s.tally.Paused(name)
	case command == "tried":
		s.tally.Tried(name, mirror)
	default:
		s.t.Fatalf("there is no command %q", command)
	}
}

func (s *scene) line(name string, behind time.Duration) checkpoint.Signature {
	return checkpoint.NewSigner(name, tt.Key(name)).Cosign(s.signed.Checkpoint, began.Add(-behind))
}

func (s *scene) news() string {
	var news []string
	for m := range tally.Milestones {
		if !s.reached[m] && s.tally.Reached(m) {
			s.reached[m], news = true, append(news, milestones[m])
		}
	}
	return strings.Join(news, " ")
}

func signers(note *checkpoint.Signed) string {
	if note == nil {
		return "none"
	}
	var names []string
	for _, line := range note.Signatures[1:] {
		names = append(names, line.Name)
	}
	return strings.Join(names, " ")
}
