package gate_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv/scenario"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// TestScenarios plays each file of testdata on the gates of 7 witnesses with a quorum
// of 5, in an epoch that escrows.
//
// A tree is a letter and a size. The logs a and b share their first 12 entries.
//
//	advance WITNESSES [escrowed=TREE] [vote=TREE] [term=N] [proofs=SIZE,...] [note=KIND] [term-for=TREE]
//	add WITNESSES tree=TREE old=SIZE [note=KIND]   add-checkpoint
//	restart WITNESSES [floor=TREE] [disk=empty] [survey=unfinished]
//	fence WITNESSES
//	votes TREE                                     whether a mirror would take the votes given so far
//
// WITNESSES is a digit for each. A note's KIND is bare, one-mirror, escrowed (the default) or full.
func TestScenarios(t *testing.T) {
	scenario.Run(t, func(t *testing.T) scenario.Player { return newScene(t).play })
}

type scene struct {
	t     *testing.T
	chain *trust.Chain
	epoch *trust.Epoch
	gates []gate.Gate
	votes map[checkpoint.Tree][]checkpoint.Signature
}

func escrowing(t testing.TB) *trust.Chain {
	founding := tt.Founding(7, 5, 3)
	founding.V2 = true
	return tt.Found(t, founding)
}

func newScene(t *testing.T) *scene {
	chain := escrowing(t)
	s := &scene{t: t, chain: chain, epoch: chain.Current(), votes: map[checkpoint.Tree][]checkpoint.Signature{}}
	for _, w := range s.epoch.Config.Witnesses.Members {
		g := gate.New(w.Key, chain)
		g.Open(checkpoint.Tree{})
		s.gates = append(s.gates, g)
	}
	return s
}

type arguments map[string]string

// play returns each different outcome, with the witnesses that had it.
func (s *scene) play(command string, a scenario.Arguments) string {
	if command == "votes" {
		_, tree := s.tree(a.Words[0])
		quorum := s.epoch.CheckVotes(tt.Sign(s.epoch, tree).With(s.votes[tree]...)) == nil
		return map[bool]string{true: "quorum", false: "no quorum"}[quorum]
	}
	args := arguments{}
	for _, word := range a.Words[1:] {
		key, value, _ := strings.Cut(word, "=")
		args[key] = value
	}
	do := map[string]func(int, arguments) string{"advance": s.advance, "add": s.add, "restart": s.restart, "fence": s.fence}[command]
	var outcomes []string
	who := map[string]string{}
	for _, digit := range a.Words[0] {
		outcome := do(int(digit-'0'), args)
		if who[outcome] == "" && outcome != "" {
			outcomes = append(outcomes, outcome)
		}
		who[outcome] += string(digit)
	}
	for i, outcome := range outcomes {
		outcomes[i] = who[outcome] + ": " + outcome
	}
	return strings.Join(outcomes, " | ")
}

func (s *scene) number(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		s.t.Fatal(err)
	}
	return n
}

func (s *scene) tree(name string) (tt.Log, checkpoint.Tree) {
	l := map[byte]tt.Log{'a': log, 'b': fork}[name[0]]
	return l, l.Tree(s.number(name[1:]))
}

func nameOf(tree checkpoint.Tree) string {
	if tree.Size == 0 {
		return "head"
	}
	return fmt.Sprintf("%s%d", map[bool]string{true: "a", false: "b"}[tree == log.Tree(tree.Size)], tree.Size)
}

func (s *scene) note(tree checkpoint.Tree, kind string) *checkpoint.Signed {
	config := s.epoch.Config
	cosigners := map[string][]trust.Cosigner{
		"one-mirror": config.Mirrors.Members[:1], "escrowed": config.Mirrors.Members[:2],
		"full": slices.Concat(config.Witnesses.Members[:5], config.Mirrors.Members[1:]),
	}
	return tt.Cosign(tt.Sign(s.epoch, tree), time.Unix(1, 0), cosigners[cmp.Or(kind, "escrowed")]...)
}

func (s *scene) step(name, kind string, args arguments) *gate.Step {
	if name == "" {
		return nil
	}
	l, tree := s.tree(name)
	step := &gate.Step{Note: s.note(tree, kind)}
	for size := range strings.SplitSeq(cmp.Or(args["proofs"], "10,20,30,40"), ",") {
		step.Proofs = append(step.Proofs, gate.Proof{From: s.number(size), Hashes: l.Proof(s.number(size), tree.Size)})
	}
	return step
}

// advance makes the call as a store does, through the wire in both directions.
func (s *scene) advance(i int, args arguments) string {
	w := s.epoch.Config.Witnesses.Members[i]
	req := gate.AdvanceRequest{Escrowed: s.step(args["escrowed"], args["note"], args), Vote: s.step(args["vote"], "bare", args)}
	if args["term"] != "" {
		_, tree := s.tree(cmp.Or(args["term-for"], args["vote"]))
		req.Term = gate.NewVoteTerm(s.number(args["term"]), tt.Sign(s.epoch, tree).Checkpoint, w.Key, tt.Key("log-1"))
	}
	received, err := gate.ParseAdvance(req.Marshal())
	if err != nil {
		s.t.Fatal(err)
	}
	next := s.gates[i]
	out, err := next.Apply(received)
	if err != nil {
		return strconv.Itoa(gate.StatusOf(err))
	}
	s.gates[i] = next
	var reply gate.AdvanceReply
	body, _ := json.Marshal(next.Reply(out, tt.Key(w.Name), time.Unix(2, 0)))
	if err := json.Unmarshal(body, &reply); err != nil {
		s.t.Fatal(err)
	}
	p, err := reply.Verify(s.epoch, w, req)
	if err != nil {
		s.t.Fatal(err)
	}
	if p.Vote != nil {
		s.votes[p.Voted] = append(s.votes[p.Voted], *p.Vote)
	}
	return fmt.Sprintf("voted=%s last=%s", nameOf(p.Voted), nameOf(p.Last)) +
		when(p.Vote != nil, " VOTE") + when(p.Cosignature != nil, " COSIGNATURE") +
		when(p.Last.Size > 0 && s.epoch.EscrowOf(p.Last, p.Escrow) == nil, " no-escrow") +
		when(len(p.Need) > 0, fmt.Sprint(" need=", p.Need)) + when(p.Refused != "", " refused")
}

func when(condition bool, text string) string {
	return map[bool]string{true: text}[condition]
}

func (s *scene) add(i int, args arguments) string {
	l, tree := s.tree(args["tree"])
	old := s.number(args["old"])
	err := add(&s.gates[i], gate.Request{Old: old, Proof: l.Proof(old, tree.Size), Signed: s.note(tree, args["note"])})
	if err != nil {
		return strconv.Itoa(gate.StatusOf(err))
	}
	return "COSIGNATURE"
}

func (s *scene) restart(i int, args arguments) string {
	old := s.gates[i]
	g := gate.New(old.Key, s.chain)
	if args["disk"] != "empty" {
		g.Fence, g.Last, g.LogSignature, g.Escrow = old.Fence, old.Last, old.LogSignature, old.Escrow
		g.Voted, g.VotedSignature = old.Voted, old.VotedSignature
		g.Recall(old.Term())
	}
	var floor checkpoint.Tree
	if args["floor"] != "" {
		_, floor = s.tree(args["floor"])
	}
	if args["survey"] != "unfinished" {
		g.Open(floor)
	}
	s.gates[i] = g
	return ""
}

func (s *scene) fence(i int, _ arguments) string {
	order := tt.Approve(s.epoch.Fence("test"))
	if _, err := s.gates[i].Learn(trust.Bundle{Fence: order}); err != nil {
		s.t.Fatal(err)
	}
	a, err := s.gates[i].Answer(order)
	if err != nil {
		s.t.Fatal(err)
	}
	return "answer=" + nameOf(a.Tree) + when(s.epoch.EscrowOf(a.Tree, a.Escrow) != nil, " escrowed")
}

func FuzzParseAdvance(f *testing.F) {
	chain := escrowing(f)
	e := chain.Current()
	w := e.Config.Witnesses.Members[0]
	f.Add(gate.AdvanceRequest{
		Escrowed: &gate.Step{Note: tt.Escrow(e, log.Tree(10))},
		Vote:     &gate.Step{Note: tt.Sign(e, log.Tree(20)), Proofs: []gate.Proof{{From: 10, Hashes: log.Proof(10, 20)}}},
		Term:     gate.NewVoteTerm(1, tt.Sign(e, log.Tree(20)).Checkpoint, w.Key, tt.Key("log-1")),
	}.Marshal())
	f.Add([]byte(`{"vote":{}}`))
	f.Add([]byte(`{"escrowed":{"note":null,"proofs":[{"hashes":[""]}]}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var reply gate.AdvanceReply
		if json.Unmarshal(body, &reply) == nil {
			_, _ = reply.Verify(e, w, gate.AdvanceRequest{})
		}
		req, err := gate.ParseAdvance(body)
		if err != nil {
			return
		}
		g := gate.New(w.Key, chain)
		g.Open(checkpoint.Tree{})
		_, _ = g.Apply(req)
		if g.Last.Size != 0 && g.Last != log.Tree(10) || g.Voted != g.Last && g.Voted != log.Tree(20) {
			t.Fatalf("it moved to %v and %v, which nobody signed", g.Last, g.Voted)
		}
	})
}
