package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/trust"
)

// order returns the signed fence order, and sets Chain to end at its epoch. Once
// that is signed the chain is fixed, or a resumed run would learn of its own
// record and fence the epoch that it is opening.
func (r *recovery) order(ctx context.Context) (*trust.Fence, error) {
	order, err := durable.Load(r.path(FenceFile), trust.ParseFence)
	if err != nil {
		return nil, err
	}
	fenced, err := durable.Load(r.path(TrustFile), trust.Parse)
	if err != nil {
		return nil, err
	}
	if fenced != nil && fenced.ID() != r.Chain.ID() {
		return nil, fmt.Errorf("%s holds a recovery of another registry: give a new --dir", r.Dir)
	}
	if order != nil && fenced != nil && fenced.Current().CheckFence(order) == nil {
		r.Chain = fenced.WithAddresses(r.Chain.Addresses())
		return order, nil
	}
	r.Learn(ctx)
	e := r.Chain.Current()
	// A fence cannot be undone, so first catch what would stop the record.
	if _, _, err := r.plan(nil); err != nil {
		return nil, err
	}
	for _, s := range r.Signatures.Copies {
		if signed, ok := s.(*trust.Fence); ok && signed.Record == e.Digest && (order == nil || len(order.Signatures) == 0) {
			order = e.Fence(signed.Reason) // the trustees may have drafted it themselves
		}
	}
	if order == nil || order.Record != e.Digest {
		order = e.Fence(cmp.Or(r.Reason, "recovery"))
	}
	if err := r.write(TrustFile, r.Chain.Marshal()); err != nil {
		return nil, err
	}
	return order, r.approve(order, FenceFile)
}

// approve gathers the trustees' signatures on a statement, and saves it.
func (r *recovery) approve(s trust.Statement, name string) error {
	if err := r.Signatures.Gather(s, r.Chain, r.path(name), r.path(TrustFile)); err != nil {
		return err
	}
	r.Log.Printf("%s: signed by the trustees", name)
	return nil
}

// answers gathers the cosigners' answers to a fence, over any number of runs.
type answers struct {
	r    *recovery
	poll *audit.Poll[trust.Answer]
	have map[string]trust.Answer
	err  error // from saving them
}

type answersForm struct {
	Version int      `json:"version"`
	Answers []string `json:"answers"`
}

func parseAnswers(file []byte) ([]trust.Answer, error) {
	var form answersForm
	if err := json.Unmarshal(file, &form); err != nil {
		return nil, err
	}
	if form.Version != 1 {
		return nil, fmt.Errorf("it is of version %d, and this release reads 1", form.Version)
	}
	list := make([]trust.Answer, len(form.Answers))
	for i, text := range form.Answers {
		var err error
		if list[i], err = trust.ParseAnswer([]byte(text)); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// fence sends the order to every witness and mirror.
func (r *recovery) fence(ctx context.Context, order *trust.Fence) (*answers, error) {
	earlier, err := durable.Load(r.path(answersFile), parseAnswers)
	if err != nil {
		return nil, err
	}
	if r.Record != nil {
		earlier = r.Record.Answers
	}
	e, a := r.Chain.Current(), &answers{r: r, have: map[string]trust.Answer{}}
	for _, answer := range earlier {
		if e.CheckAnswer(order, answer) == nil {
			a.have[answer.Cosigner] = answer
		}
	}
	r.Log.Printf("fencing epoch %d: writes stop now", e.Number)
	a.poll = audit.Ask(ctx, e.Config.Cosigners(), func(ctx context.Context, c trust.Cosigner) (trust.Answer, error) {
		return r.Client.Fence(ctx, c, r.Chain, order)
	})
	return a, nil
}

// hear waits for a quorum of answers, or for all, and saves them.
func (a *answers) hear(all bool) audit.Heard {
	e := a.r.Chain.Current()
	a.poll.Wait(func() bool { return !all && audit.Quorum(e, a.have, a.poll.Replies) }, audit.Grace)
	heard := audit.Heard{Last: map[string]checkpoint.Tree{}, Silent: maps.Clone(a.poll.Errors), Fenced: true}
	for _, c := range e.Config.Cosigners() {
		answer, replied := a.poll.Replies[c.Name]
		if _, had := a.have[c.Name]; replied && !had && a.r.Record == nil {
			a.have[c.Name] = answer
		}
		if !replied && heard.Silent[c.Name] == nil {
			heard.Silent[c.Name] = errors.New("it did not answer in time")
		}
	}
	form := answersForm{Version: 1}
	for _, answer := range a.list() {
		heard.Last[answer.Cosigner], form.Answers = answer.Tree, append(form.Answers, string(answer.Marshal()))
	}
	file, err := json.Marshal(form)
	a.err = errors.Join(a.err, err, a.r.write(answersFile, file))
	a.r.Log.Printf("%d of %d witnesses and mirrors have answered", len(a.have), len(e.Config.Cosigners()))
	return heard
}

func (a *answers) list() []trust.Answer {
	return slices.SortedFunc(maps.Values(a.have), func(x, y trust.Answer) int { return cmp.Compare(x.Cosigner, y.Cosigner) })
}
