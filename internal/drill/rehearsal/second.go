package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// secondIntrusion steals the keys that the first recovery made, and recovers
// again. What the first quarantined must stay so, and the update saved in
// between must survive.
func (r *run) secondIntrusion(ctx context.Context, first *attempt) error {
	r.Log.Printf("a second intrusion, with the new keys")
	var dirs []string
	for _, n := range r.cluster.Replicas {
		dirs = append(dirs, n.Dir)
	}
	planted, err := r.intrude(ctx, first, dirs)
	if err != nil {
		return fmt.Errorf("the second intrusion: %w", err)
	}
	last := planted[len(planted)-1].Index
	ruling := rules.Ruling{Stolen: []rules.Theft{{Key: first.poolKey.Public(), From: last}}}
	second, err := r.newAttempt(ruling, append(dirs, first.sources...))
	if err == nil && r.expected.Attack == history.SecondRecovery {
		err = r.measure(ctx, second)
	} else if err == nil {
		err = r.recover(ctx, second)
	}
	if err != nil {
		return fmt.Errorf("the second recovery: %w", err)
	}
	if err := errors.Join(r.checkServed(ctx, r.expected.Holdings), r.stopReplicas()); err != nil {
		return err
	}
	f, err := findings.Read(second.dir)
	if err != nil {
		return err
	}
	rules.Apply(r.truth, first.update)
	// A skipped change still prunes the tombstones that have expired.
	rules.Apply(r.truth, &rules.Act{Index: last, Op: &entry.RemoveContact{}})
	r.checkOutcome(second, f, slices.Concat(r.expected.Verdicts, planted))
	return r.checkCertificate(ctx, second)
}

// intrude forges a contact, returns one of the victim's blocks on the strength
// of it, and adds numbers to the pool with the registrar's real key.
func (r *run) intrude(ctx context.Context, first *attempt, dirs []string) (planted verdict.List, err error) {
	dir, err := intruder.Longest(ctx, dirs)
	if err != nil {
		return nil, err
	}
	in, err := intruder.Break(dir, r.client.Chain(), first.logKey)
	if err != nil {
		return nil, err
	}
	plant := func(op entry.Op, v verdict.Verdict, keys ...*sig.PrivateKey) {
		change, failure := in.Log(op, keys)
		v.Index, v.ID = change.Index, change.ID
		planted, err = append(planted, v), errors.Join(err, failure)
	}
	probe, forged := r.expected.Probe, r.expected.Key(history.Name("forged", 2))
	plant(&entry.AddContact{Holder: probe.Holder, Contact: entry.Contact{Key: forged.Public(), Roles: entry.AllRoles}},
		verdict.Verdict{Class: verdict.Unauthorized, Fault: rules.NoAuthority}, first.poolKey)
	plant(&entry.Transfer{From: probe.Holder, To: entry.Pool, Range: probe.Stolen},
		verdict.Verdict{Class: verdict.Dependent, Fault: rules.NoAuthority, ReliedOn: []uint64{planted[0].Index}}, forged, first.poolKey)
	plant(&entry.AddNumbers{Range: number.Single(number.ASN, number.From64(64496))},
		verdict.Verdict{Class: verdict.Voided, Fault: rules.Voided}, first.poolKey)

	signed, failure := in.Seal()
	if err = errors.Join(err, failure); err == nil {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_, err = in.Cosign(ctx, signed)
	}
	if err := errors.Join(err, in.Close()); err != nil {
		return nil, err
	}
	return planted, intruder.Spread(dir, dirs)
}
