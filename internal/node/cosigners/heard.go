package cosigners

import (
	"context"
	"errors"
	"maps"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// Heard is what the cosigners of the newest epoch said, verified, by name.
type Heard struct {
	// Last is the last checkpoint of each.
	Last map[string]checkpoint.Tree
	// Escrowed are the escrowed notes that came with those. They may be nil or false.
	Escrowed []*checkpoint.Signed
	// Silent is why each of the others did not say.
	Silent map[string]error
	// Fenced is set if these are answers to a fence. Answers then has them, in order of name.
	Fenced  bool
	Answers []trust.Answer
	// Rest is set if slow witnesses still have their grace, though no answer of theirs can
	// move the head. It waits for them, and returns all that was heard.
	Rest func() Heard
}

// Up lists the members of a group that were heard from just now.
func (h Heard) Up(g trust.Group) []trust.Cosigner {
	return slices.DeleteFunc(slices.Clone(g.Members), func(c trust.Cosigner) bool {
		// Last lacks a reply to a fence that came too late for the record.
		_, answered := h.Last[c.Name]
		return !answered && !h.Fenced || h.Silent[c.Name] != nil
	})
}

// Unheard names the other members.
func (h Heard) Unheard(g trust.Group) (names []string) {
	up := h.Up(g)
	for _, c := range g.Members {
		if !slices.Contains(up, c) {
			names = append(names, c.Name)
		}
	}
	return names
}

// ClaimsLaterEpoch reports whether any cosigner is among the silent because it says that a later epoch has opened.
func (h Heard) ClaimsLaterEpoch() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(h.Silent)), func(why error) bool { return errors.Is(why, gate.ErrLaterEpoch) })
}

// Statuses asks some cosigners what they hold. Read a tree from a reply only
// through Status.Last.
func Statuses(ctx context.Context, client *cosign.Client, chain *trust.Chain, whom []trust.Cosigner) *Poll[gate.Status] {
	return Ask(ctx, whom, func(ctx context.Context, c trust.Cosigner) (gate.Status, error) {
		return client.Status(ctx, c, chain)
	})
}

// StatusBeforeFence is a cosigner's status, or an error if that shows that it could not answer a fence.
func StatusBeforeFence(ctx context.Context, client *cosign.Client, chain *trust.Chain, c trust.Cosigner) (gate.Status, error) {
	status, err := client.StatusAfterProbe(ctx, c, chain)
	if holdsOrder := status.Fenced && status.Epoch == chain.Current().Number; status.DiskFails && !holdsOrder {
		return gate.Status{}, errors.New("its disk takes no write, so it cannot store a fence order")
	}
	return status, err
}

// A Live is the question of where each cosigner's history ends, with nobody fenced.
type Live struct {
	epoch *trust.Epoch
	poll  *Poll[trust.Answer] // unsigned: each has only its Tree and Escrow
}

// AskLive asks every cosigner of the chain's newest epoch.
func AskLive(ctx context.Context, client *cosign.Client, chain *trust.Chain) *Live {
	return askLive(ctx, chain, func(ctx context.Context, c trust.Cosigner) (gate.Status, error) {
		return client.Status(ctx, c, chain)
	})
}

// AskBeforeFence is AskLive, but hears only those who could answer a fence.
func AskBeforeFence(ctx context.Context, client *cosign.Client, chain *trust.Chain) *Live {
	return askLive(ctx, chain, func(ctx context.Context, c trust.Cosigner) (gate.Status, error) {
		return StatusBeforeFence(ctx, client, chain, c)
	})
}

func askLive(ctx context.Context, chain *trust.Chain, ask func(context.Context, trust.Cosigner) (gate.Status, error)) *Live {
	e := chain.Current()
	return &Live{e, Ask(ctx, e.Config.Cosigners(), func(ctx context.Context, c trust.Cosigner) (trust.Answer, error) {
		status, err := ask(ctx, c)
		if err != nil {
			return trust.Answer{}, err
		}
		last, err := status.Last(e)
		return trust.Answer{Tree: last, Escrow: status.Escrow}, err
	})}
}

// Hear waits for a quorum of witnesses, or for all who will reply.
func (l *Live) Hear(all bool) Heard {
	l.poll.Wait(func() bool { return !all && Quorum(l.epoch, l.poll.Replies) }, Grace)
	heard := Heard{Last: map[string]checkpoint.Tree{}, Silent: maps.Clone(l.poll.Errors)}
	heard.add(l.poll.Replies)
	return heard
}

func (h *Heard) add(answers map[string]trust.Answer) {
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		h.Last[name] = answers[name].Tree
		h.Escrowed = append(h.Escrowed, answers[name].Escrow)
	}
}

// A Fencing is the delivery of a fence order.
type Fencing struct {
	// Closed keeps out answers that were not given earlier. Set it once a record
	// holds the answers: the order is still delivered to everyone.
	Closed bool

	epoch *trust.Epoch
	poll  *Poll[trust.Answer]
	have  Answers
	// rest is the last Heard.Rest. Until it returns, poll and have are its own.
	rest func() Heard
}

// Fence sends a signed order to every cosigner of the chain's newest epoch. An
// answer never changes, so the good ones among earlier count too, and the
// cosigners need not all be up at once.
func Fence(ctx context.Context, client *cosign.Client, chain *trust.Chain, order *trust.Fence, earlier []trust.Answer) *Fencing {
	f := &Fencing{epoch: chain.Current(), have: AnswersTo(chain.Current(), order, earlier)}
	f.poll = Ask(ctx, f.epoch.Config.Cosigners(), func(ctx context.Context, c trust.Cosigner) (trust.Answer, error) {
		return client.Fence(ctx, c, chain, order)
	})
	return f
}

// Hear waits for a quorum of witnesses' answers, or for all that will come.
func (f *Fencing) Hear(all bool) Heard {
	f.awaitRest()
	f.poll.Wait(func() bool { return !all && f.quorum() }, Grace)
	return f.heard()
}

// HearHead is Hear(false), but returns as soon as no further answer can move the head.
// The grace then runs on beside the caller's work: see Heard.Rest.
func (f *Fencing) HearHead() Heard {
	f.awaitRest()
	f.poll.WaitUnless(f.decided, f.quorum, Grace)
	heard := f.heard()
	if f.poll.pending > 0 && f.decided() {
		var whole Heard
		graceOver := make(chan struct{})
		go func() {
			defer close(graceOver)
			f.poll.Wait(f.quorum, Grace)
			whole = f.heard()
		}()
		f.rest = func() Heard {
			<-graceOver
			return whole
		}
		heard.Rest = f.rest
	}
	return heard
}

func (f *Fencing) awaitRest() {
	if f.rest != nil {
		f.rest()
	}
}

// quorum leaves out earlier answers. They settle the head, but do not show who is up.
func (f *Fencing) quorum() bool { return Quorum(f.epoch, f.poll.Replies) }

// decided reports whether a quorum of witnesses gave one and the same tree. Every other
// quorum includes one of them, so the shortest history that holds a quorum's answers is
// that tree, whatever the others say. Mirrors are waited for, since their copies are read.
func (f *Fencing) decided() bool {
	config := &f.epoch.Config
	for _, m := range config.Mirrors.Members {
		if !f.poll.HasEnded(m.Name) {
			return false
		}
	}
	votes := map[checkpoint.Tree]int{}
	for _, w := range config.Witnesses.Members {
		answer, ok := f.have[w.Name]
		if !ok && !f.Closed {
			answer, ok = f.poll.Replies[w.Name]
		}
		if !ok {
			continue
		}
		votes[answer.Tree]++
		if votes[answer.Tree] == config.Witnesses.Quorum {
			return f.quorum()
		}
	}
	return false
}

// heard takes in the replies so far.
func (f *Fencing) heard() Heard {
	heard := Heard{Last: map[string]checkpoint.Tree{}, Silent: maps.Clone(f.poll.Errors), Fenced: true}
	for _, c := range f.epoch.Config.Cosigners() {
		answer, replied := f.poll.Replies[c.Name]
		if _, had := f.have[c.Name]; replied && (had || !f.Closed) {
			f.have.Add(answer)
		}
		if !replied && heard.Silent[c.Name] == nil {
			heard.Silent[c.Name] = errors.New("it did not answer in time")
		}
	}
	heard.add(f.have)
	heard.Answers = f.have.Sorted()
	return heard
}

// Answers returns those that were heard, in order of name.
func (f *Fencing) Answers() []trust.Answer {
	f.awaitRest()
	return f.have.Sorted()
}
