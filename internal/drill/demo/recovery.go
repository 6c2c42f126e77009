package demo

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
)

func (s *story) recoveryDir() string { return s.path("recovery") }

func (s *story) recover() error {
	c := s.cluster
	if err := c.Kill(c.Witnesses[len(c.Witnesses)-witnessesDown:]...); err != nil {
		return err
	}
	s.say("%d witnesses are down. No replica, backup or admin key is believed. The operator runs cadastre recover.", witnessesDown)
	logKeyFile, _, errLog := c.NewKey("recovered-log")
	_, registrar, errRegistrar := c.NewKey("recovered-registrar")
	if err := errors.Join(errLog, errRegistrar); err != nil {
		return err
	}
	args := []string{"recover", "--wait", "--document-key", c.Keys.Operator, "--trust", c.Trust, "--dir", s.recoveryDir(), "--log-key", logKeyFile, "--pool-key", registrar.Public().String()}
	for _, source := range append(s.replicaDirs(), s.path("backup")) {
		args = append(args, "--source", source)
	}
	trustees, err := s.callTrustees()
	if err != nil {
		return err
	}
	defer trustees.hangUp()
	s.say("%d trustees each run cadastre trustee attend on an empty laptop. They compare its words with the operator's, and say yes twice. No file is carried.", len(s.trustees))
	summary, err := trustees.command(args...)
	if err != nil {
		return err
	}
	s.quote(summary)
	s.result.Certificate, s.result.Report = s.path("certificate"), filepath.Join(s.recoveryDir(), report.File)
	if err := durable.Copy(filepath.Join(s.recoveryDir(), "certificate"), s.result.Certificate); err != nil {
		return err
	}
	if err := c.ReplaceReplicas(s.ctx, filepath.Join(s.recoveryDir(), "seed"), logKeyFile); err != nil {
		return err
	}
	if err := errors.Join(c.Wait(s.ctx, c.Replicas...), c.WaitServing(s.ctx)); err != nil {
		return err
	}
	if err := s.awaitTrustees(trustees); err != nil {
		return err
	}
	s.say("Five clean replicas serve the recovered state under a new log key.")
	return nil
}

func (s *story) confirm() error {
	return errors.Join(s.confirmLive(), s.confirmOffline(), s.compareVerdicts())
}

// confirmLive uses the client that saw the thief, with its memory intact.
func (s *story) confirmLive() error {
	if err := errors.Join(s.show(s.stolen[0], s.victim), s.show(s.buyer.block, s.buyer), s.showRoute(s.victim, victimAS, "The thief's route is gone, and the victim's is back")); err != nil {
		return err
	}
	answer, err := s.client.Find(s.ctx, s.kept.String())
	if err != nil {
		return err
	}
	if len(answer.Records) == 0 || answer.Records[0].Fields["remarks"] != "Moved upstairs" {
		return errors.New("the victim's edit during the intrusion was lost")
	}
	if _, err := s.save(assignment(entry.CodeCreateRecord, s.victim, s.stolen[0], "descr", "Ours again"), keys(s.victim.key)); err != nil {
		return err
	}
	evidence, err := s.client.Document(s.ctx, s.evidenceIndex, s.evidence.Hash(), s.buyer.key)
	if err != nil || !bytes.Equal(evidence, s.evidence) {
		return errors.Join(errors.New("the altered evidence was not restored"), err)
	}
	s.say("The victim's edits survived, it saves a new one, and the sale's evidence reads %q.", evidence.Content())

	for _, attempt := range []struct {
		who string
		op  entry.Op
	}{
		{"forged contact", &entry.Transfer{From: s.victim.id, To: s.thief.id, Range: s.stolen[1]}},
		{"stolen registrar key", &entry.AddNumbers{Range: s.kept}},
	} {
		var refused *client.RefusedError
		_, err := s.save(attempt.op, keys(s.key("mole"), s.thief.key, s.registrar))
		if !errors.As(err, &refused) || refused.Temporary {
			return errors.Join(fmt.Errorf("the %s was not refused", attempt.who), err)
		}
		s.say("The %s is refused: %s.", attempt.who, refused.Reason)
	}
	return nil
}

func (s *story) confirmOffline() error {
	if err := s.cluster.Down(); err != nil {
		return err
	}
	s.say("With every node stopped, cadastre verify on the certificate:")
	proof, err := s.cadastre(nil, "verify", "--trust", s.cluster.Trust, s.result.Certificate)
	if err != nil {
		return err
	}
	s.quote(proof)

	index := strconv.FormatUint(s.forgedContact+1+rand.New(rand.NewPCG(s.Seed, 2)).Uint64N(forgedTransfers), 10)
	s.say("cadastre explain on entry %s, one of the %d transfers:", index, forgedTransfers)
	var answer struct{ Changes []explain.Story }
	text, errText := s.cadastre(nil, "explain", "--dir", s.recoveryDir(), index)
	_, errJSON := s.cadastre(&answer, "explain", "--dir", s.recoveryDir(), index)
	if err := errors.Join(errText, errJSON); err != nil {
		return err
	}
	s.quote(text)
	if len(answer.Changes) != 1 || !slices.Equal(answer.Changes[0].Causes, []uint64{s.forgedContact}) {
		return errors.New("explain does not lead back to the forged contact")
	}
	return nil
}

func (s *story) compareVerdicts() error {
	findings, err := findings.Read(s.recoveryDir())
	if err != nil {
		return err
	}
	var unwitnessed []entry.ID
	for _, change := range findings.Unwitnessed {
		unwitnessed = append(unwitnessed, change.ID)
	}
	r := &s.result
	r.Wrong = append(history.CompareVerdicts(s.planted, findings.Verdicts()), history.CompareUnwitnessed(s.unwitnessed, unwitnessed, true)...)
	r.Quarantined = len(findings.Quarantine)
	r.Unwitnessed = len(unwitnessed)
	r.WrongVerdicts = len(r.Wrong)
	return nil
}
