package head

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/testenv/scenario"
)

// TestScenarios runs the files in testdata, for 40 witnesses with a quorum of 25, and 3 mirrors. Their lines are:
//
//	tree NAME = PARENT + N    a history; "floor" is the head of the epoch's record
//	scene TITLE               forget all but the trees
//	escrow, upkeep, audit     the epoch's kind, and the purpose
//	witnesses N NAME...       that many answers of each
//	mirrors NAME...           their answers, in order; "NAME?" is of one whose copy was not read
//	note NAME [FIRST]         fully cosigned, by the 25 witnesses from FIRST on; "witnessed" lacks the mirrors
//	escrowed NAME...          cosigned by the mirrors m0 and m1
//	copies NAME...            what the sources hold
//	QUESTION => ANSWER        where the question is "find", "cuts" or "cut NAME"
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(t *testing.T) scenario.Player {
		s := &player{T: t, trees: map[string]history{"floor": founding, "empty": nil}}
		return func(verb string, a scenario.Arguments) string { return s.run(verb, a.Words) }
	})
}

type player struct {
	*testing.T
	trees  map[string]history
	ev     *Evidence
	copies []history
}

func (s *player) history(name string) history {
	h, ok := s.trees[name]
	if !ok {
		s.Fatalf("no tree is named %q", name)
	}
	return h
}

func (s *player) nameOf(t checkpoint.Tree) string {
	for name, h := range s.trees {
		if h.tree() == t {
			return name
		}
	}
	return fmt.Sprint(t)
}

func (s *player) number(word string) int {
	n, err := strconv.Atoi(word)
	if err != nil {
		s.Fatal(err)
	}
	return n
}

// run carries out one line, and returns the answer if it is a question.
func (s *player) run(verb string, args []string) string {
	switch verb {
	case "tree":
		s.trees[args[0]] = s.history(args[2]).grow(args[0], s.number(args[4]))
	case "scene":
		s.ev, s.copies = evidence(), nil
	case "escrow":
		s.ev.Escrow = true
	case "upkeep":
		s.ev.Purpose = ForUpkeep
	case "audit":
		s.ev.Purpose = ForAudit
	case "witnesses":
		for pair := range slices.Chunk(args, 2) {
			s.ev.answer(s.number(pair[0]), s.history(pair[1]))
		}
	case "mirrors":
		for _, arg := range args {
			name, unread := strings.CutSuffix(arg, "?")
			if s.ev.mirrors(s.history(name)); unread {
				s.ev.Unread = append(s.ev.Unread, s.ev.Mirrors[len(s.ev.Mirrors)-1].Name)
			}
		}
	case "note", "witnessed":
		first := s.number(append(args, "0")[1])
		s.ev.cosign(s.history(args[0]), names(first, first+25))
		s.ev.Cosigned[len(s.ev.Cosigned)-1].Full = verb == "note"
	case "escrowed":
		for _, name := range args {
			s.ev.escrow(s.history(name))
		}
	case "copies":
		for _, name := range args {
			s.copies = append(s.copies, s.history(name))
		}
	default:
		return s.ask(verb, args)
	}
	return ""
}

func (s *player) ask(question string, args []string) string {
	pool := poolOf(s.T, s.copies...)
	switch question {
	case "find":
		return s.describe(Find(*s.ev, pool, stitch.Exhaustive))
	case "cut":
		return s.describe(CutAt(*s.ev, pool, s.history(args[0]).tree()))
	case "cuts":
		var all []string
		for _, c := range Cuts(*s.ev, pool) {
			all = append(all, s.nameOf(c.Tree)+map[bool]string{true: " (marked)"}[c.Marked])
		}
		risk := AtRisk(*s.ev, pool)
		return fmt.Sprintf("%s; %d at risk", strings.Join(all, ", "), risk.Len())
	}
	s.Fatalf("unknown line %q", question)
	return ""
}

func (s *player) describe(h *Head, err error) string {
	if few, ok := errors.AsType[*TooFew](err); ok {
		return fmt.Sprintf("only %d answers", few.Have)
	}
	if c, ok := errors.AsType[*Conflict](err); ok {
		return fmt.Sprintf("conflict, with %d liars", len(c.Liars))
	}
	if needless, ok := errors.AsType[*Needless](err); ok {
		return "needless, since the head is " + s.nameOf(treeOf(needless.Head.Tree))
	}
	stuck, isStuck := errors.AsType[*Stuck](err)
	switch {
	case isStuck && stuck.Mirrors != nil:
		return fmt.Sprintf("wait for %s at %s", s.nameOf(*stuck.Missing), strings.Join(stuck.Mirrors, " and "))
	case isStuck && stuck.Missing != nil:
		return "missing " + s.nameOf(*stuck.Missing)
	case isStuck && stuck.Excluded:
		return "excluded"
	case isStuck:
		return fmt.Sprintf("at most %d answers", stuck.Most)
	case err != nil:
		return "refused"
	}
	text := s.nameOf(treeOf(h.Tree))
	if h.InDoubt > 0 {
		text += fmt.Sprintf(", %d in doubt", h.InDoubt)
	}
	if h.Unproven > 0 {
		text += fmt.Sprintf(", %d unproven", h.Unproven)
	}
	return text
}
