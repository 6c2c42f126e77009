package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/trust"
)

// answers gathers the cosigners' answers to a fence, over any number of runs.
type answers struct {
	view    *view
	fencing *cosigners.Fencing
	err     error // from saving them

	// kept is what the directory has. A record's answers may be fewer, and lack their escrowed notes, which a redraft needs.
	keeping sync.Mutex
	kept    cosigners.Answers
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
	a.view.log.Printf("%d of %d witnesses and mirrors have answered", len(heard.Last), len(a.view.chain.Current().Config.Cosigners()))
	if rest := heard.Rest; rest != nil {
		heard.Rest = sync.OnceValue(func() cosigners.Heard {
			whole := rest()
			if len(whole.Last) > len(heard.Last) {
				_ = a.keep(whole.Answers) // A quorum is saved already, and the next run asks the others again.
				a.view.log.Printf("%d more have answered", len(whole.Last)-len(heard.Last))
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
	return slices.ContainsFunc(a.view.chain.Current().Config.Mirrors.Members, isSilent) && len(a.hear(true).Last) > len(given)
}

// keep adds answers to those in the directory.
func (a *answers) keep(given []trust.Answer) error {
	a.keeping.Lock()
	defer a.keeping.Unlock()
	a.kept.Add(given...)
	return a.view.dir.saveAnswers(a.kept.Sorted())
}

func (a *answers) list() []trust.Answer { return a.fencing.Answers() }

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
