package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/liar"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/internal/witness/cosign"
)

func (r *run) recoveryMidRound() (activeFault, error) { return r.intrudeAndRecover(r.withARoundOpen) }

// withARoundOpen runs recover while the leader's last round is one witness short
// of its quorum, and the suspects sign a fork with the stolen log key.
func (r *run) withARoundOpen(dir string, args []string) (began int64, _ activeFault, _ error) {
	c := r.cluster
	stolen, err := cluster.ReadKeys(c.Keys.Log)
	if err != nil {
		return 0, activeFault{}, err
	}
	lies, err := r.standIn(func() misbehaviour { return misbehaviour{lie: liar.Forked, logKey: stolen[0]} })
	if err != nil {
		return 0, activeFault{}, err
	}
	reconnect := r.sever(c.Replicas, r.take(c.Witnesses, len(c.Witnesses)-c.Quorum+1))
	r.sleep(time.Second)
	began = r.recorder.Now()
	if err := errors.Join(r.recoverAmongLiars(dir, args), reconnect()); err != nil {
		return 0, activeFault{}, errors.Join(err, lies.lift())
	}
	return began, lies, nil
}

// recoverAmongLiars allows for one refusal. If the fence cuts a round short, the
// liars' forks can leave too few answers for the head before that round, and prove
// that the round itself was never saved. The trustees then take the offered ruling
// unread, so the checker's P1 also judges what that ruling keeps.
func (r *run) recoverAmongLiars(dir string, args []string) error {
	failure := r.cadastre(3*time.Minute, args...)
	if failure == nil {
		return nil
	}
	findings, err := audit.ReadFindings(dir)
	if err != nil || !onlyEndsUnsaved(findings.Refusal) {
		r.recorder.Saw(promises.Progress, "%v", failure)
		return errStuck
	}
	if err := r.confirmOpenRound(findings.Refusal.GiveUp.KeepAtLeast); err != nil {
		r.recorder.Saw(promises.Progress, "a recovery asked for a ruling, but %v: %v", err, failure)
		return errStuck
	}
	r.say("recovery: taking the ruling on offer, as %s", findings.Refusal.Reason)
	ruling, err := json.Marshal(audit.Draft{GiveUp: *findings.Refusal.GiveUp})
	if err != nil {
		return err
	}
	file := filepath.Join(r.scratch, "ruling.json")
	if err := os.WriteFile(file, ruling, 0o644); err != nil {
		return err
	}
	return r.must(append(args, "--ruling", file)...)
}

func onlyEndsUnsaved(refusal *audit.Refusal) bool {
	if refusal == nil || refusal.GiveUp == nil {
		return false
	}
	return len(refusal.GiveUp.Entries) == 0 && len(refusal.Choices) == 0 && strings.Contains(refusal.Reason, "provably never cosigned")
}

// confirmOpenRound does not take the refusal's word. By the honest witnesses' own, a
// round beyond the kept entries must have left neither side of it with a quorum.
func (r *run) confirmOpenRound(kept uint64) error {
	chain, _, err := r.lookAround()
	if err != nil {
		return err
	}
	caller := cosign.NewClient(nil)
	defer caller.Close()
	witnesses := chain.Current().Config.Witnesses
	within := 0
	beyond := 0
	for _, witness := range witnesses.Members {
		if slices.Contains(r.liars, witness.Name) {
			continue
		}
		status, err := caller.Status(r.ctx, witness, chain)
		if err != nil {
			return fmt.Errorf("%s does not say what it cosigned (%w)", witness.Name, err)
		}
		if n := len(status.Recent); n > 0 && status.Recent[n-1].Size > kept {
			beyond++
		} else {
			within++
		}
	}
	if beyond == 0 || max(within, beyond) >= witnesses.Quorum {
		return fmt.Errorf("%d honest witnesses are within the %d entries that it keeps, and %d beyond", within, kept, beyond)
	}
	return nil
}
