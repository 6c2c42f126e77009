package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/trust"
)

// signedOrder returns the signed fence order, and sets Chain to end at its epoch. Once
// that is signed the chain is fixed, or a resumed run would learn of its own
// record and fence the epoch that it is opening.
func (r *recovery) signedOrder(ctx context.Context) (*trust.Fence, error) {
	order, err := durable.Load(r.dir.path(FenceFile), trust.ParseFence)
	if err != nil {
		return nil, err
	}
	fenced, err := durable.Load(r.dir.path(TrustFile), trust.Parse)
	if err != nil {
		return nil, err
	}
	if fenced != nil && fenced.ID() != r.Chain.ID() {
		return nil, fmt.Errorf("%s holds a recovery of another registry: give a new --dir", r.Dir)
	}
	if order != nil && fenced != nil && fenced.Current().CheckFence(order) == nil {
		// The addresses were written for the trust file's newest epoch.
		r.Chain, err = fenced.UpTo(r.trusted).WithAddresses(r.Chain.Addresses()).Extend(fenced.Records(r.trusted)...)
		return r.Signatures.WithReason(fenced.Current(), order, r.Reason, r.Log), err
	}
	newest := r.learn(ctx)
	// A question that was cut short looks like one that found no newer epoch.
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	e := r.Chain.Current()
	// Cosigners would leave that record for this one, and the clients that followed it could not.
	if e.Number > 1 && cosigners.RivalMayHaveOpened(ctx, r.Client, r.Chain) {
		return nil, fmt.Errorf("nothing was fenced, since another record than %s has opened epoch %d, unless witnesses that are silent can show otherwise: bring those online, or run again with a trust file that ends before that epoch, and without sources that hold this record", e.Digest, e.Number)
	}
	if err := r.tryAll(ctx); err != nil {
		return nil, err
	}
	// A run that only goes on with a draft keeps the first one's note, or its lack of one.
	if newest || order == nil || order.Record != e.Digest {
		if err := r.dir.noteBlind(!newest); err != nil {
			return nil, err
		}
	}
	for _, s := range r.Signatures.Copies {
		if signed, ok := s.(*trust.Fence); ok && signed.Record == e.Digest && (order == nil || len(order.Signatures) == 0) {
			order = e.Fence(signed.Reason) // the trustees may have drafted it themselves
		}
	}
	if order == nil || order.Record != e.Digest {
		order = e.Fence(cmp.Or(r.Reason, "recovery"))
	}
	order = r.Signatures.WithReason(e, order, r.Reason, r.Log)
	if err := r.dir.write(TrustFile, r.Chain.Marshal()); err != nil {
		return nil, err
	}
	return order, r.approve(order, FenceFile)
}

// approve gathers the trustees' signatures on a statement, and saves it.
func (r *recovery) approve(s trust.Statement, name string) error {
	if err := r.Signatures.Gather(s, r.Chain, r.dir.path(name), r.dir.path(TrustFile)); err != nil {
		return err
	}
	r.Log.Printf("%s: signed by the trustees", name)
	return nil
}

// answers gathers the cosigners' answers to a fence, over any number of runs.
type answers struct {
	r       *recovery
	fencing *cosigners.Fencing
	err     error // from saving them

	// kept is what the directory has. A record's answers may be fewer, and lack their escrowed notes, which a redraft needs.
	keeping sync.Mutex
	kept    cosigners.Answers
}

type answersForm struct {
	Version int      `json:"version"`
	Answers []string `json:"answers"`
}

func parseAnswers(file []byte) ([]trust.Answer, error) {
	var form answersForm
	file, err := workdir.UnwrapLasting(file)
	if err == nil {
		err = json.Unmarshal(file, &form)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: put back a copy of it, or move it away and run again with the same cosigners online", err)
	}
	if form.Version != 1 {
		return nil, fmt.Errorf("it is of version %d, and this release reads 1", form.Version)
	}
	list := make([]trust.Answer, len(form.Answers))
	for i, text := range form.Answers {
		if list[i], err = trust.ParseAnswer([]byte(text)); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// FencedEpoch returns the epoch for whose fence an unfinished recovery in dir holds answers, or 0.
func FencedEpoch(dir string) uint64 {
	if held, _ := durable.Load(filepath.Join(dir, answersFile), parseAnswers); len(held) == 0 { // Run reports damage
		return 0
	}
	return directory(dir).sentFence()
}

// sentFence returns the epoch whose fence an unfinished recovery has begun to send, or 0.
func (d directory) sentFence() uint64 {
	order, _ := durable.Load(d.path(FenceFile), trust.ParseFence) // Run reports damage
	if order == nil || !d.has(answersFile) || d.has(CertificateFile) {
		return 0
	}
	return order.Epoch
}

// fence sends the order to every witness and mirror.
func (r *recovery) fence(ctx context.Context, order *trust.Fence) (*answers, error) {
	earlier, err := durable.Load(r.dir.path(answersFile), parseAnswers)
	if err != nil {
		return nil, err
	}
	kept := cosigners.AnswersTo(r.Chain.Current(), order, earlier)
	if r.Record != nil {
		earlier = r.Record.Answers
	}
	if len(earlier) == 0 {
		if err := r.checkFenceCanBeAnswered(ctx); err != nil {
			return nil, err
		}
		// A fence cannot be lifted, so the next run must know of it even if no answer can be saved.
		if err := r.dir.saveAnswers(nil); err != nil {
			return nil, err
		}
		r.Log.Printf("fencing epoch %d: writes stop now", r.Chain.Current().Number)
	} else {
		r.Log.Printf("fencing epoch %d again, for any that have not answered", r.Chain.Current().Number)
	}
	fencing := cosigners.Fence(ctx, r.Client, r.Chain, order, earlier)
	fencing.Closed = r.Record != nil
	return &answers{r: r, fencing: fencing, kept: kept}, nil
}

// hear waits for the answers that settle the head, or for all, and saves them.
func (a *answers) hear(all bool) cosigners.Heard {
	var heard cosigners.Heard
	if all {
		heard = a.fencing.Hear(true)
	} else {
		heard = a.fencing.HearHead()
	}
	a.err = errors.Join(a.err, a.keep(heard.Answers))
	a.r.Log.Printf("%d of %d witnesses and mirrors have answered", len(heard.Last), len(a.r.Chain.Current().Config.Cosigners()))
	if rest := heard.Rest; rest != nil {
		heard.Rest = sync.OnceValue(func() cosigners.Heard {
			whole := rest()
			if len(whole.Last) > len(heard.Last) {
				_ = a.keep(whole.Answers) // A quorum is saved already, and the next run asks the others again.
				a.r.Log.Printf("%d more have answered", len(whole.Last)-len(heard.Last))
			}
			return whole
		})
	}
	return heard
}

// awaitMirrors waits for every answer if a mirror's is lacking, and reports whether any came.
func (a *answers) awaitMirrors() bool {
	given := a.list()
	isSilent := func(m trust.Cosigner) bool {
		return !slices.ContainsFunc(given, func(answer trust.Answer) bool { return answer.Cosigner == m.Name })
	}
	return slices.ContainsFunc(a.r.Chain.Current().Config.Mirrors.Members, isSilent) && len(a.hear(true).Last) > len(given)
}

// keep adds answers to those in the directory.
func (a *answers) keep(given []trust.Answer) error {
	a.keeping.Lock()
	defer a.keeping.Unlock()
	a.kept.Add(given...)
	return a.r.dir.saveAnswers(a.kept.Sorted())
}

func (d directory) saveAnswers(given []trust.Answer) error {
	form := answersForm{Version: 1}
	for _, answer := range given {
		form.Answers = append(form.Answers, string(answer.Marshal()))
	}
	file, err := json.Marshal(form)
	if err != nil {
		return err
	}
	return d.write(answersFile, workdir.Wrap(file))
}

func (a *answers) list() []trust.Answer { return a.fencing.Answers() }
