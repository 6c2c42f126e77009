package recheck

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/basecheck"
	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// compareBases returns the check of those that a certificate's record lists, and those that the sources show to be vouched in its epoch, unless any shows that to be over.
func compareBases(ctx context.Context, chain *trust.Chain, head *stitch.Tree, sources provenlog.Sources, log *progress.Log) *basecheck.Check {
	// Only the copies that were named are read.
	for _, mirror := range chain.Current().Config.Mirrors.Members {
		sources.SkipMirrors = append(slices.Clip(sources.SkipMirrors), mirror.Name)
	}
	var shown []*trust.Vouch
	longest := sources.Extend(chain)
	for _, location := range sources.Locations {
		if archive.IsURL(location) {
			const patience = 5 * time.Second
			asking, cancel := context.WithTimeout(ctx, patience)
			vouches, _ := basestore.Remote{URL: location}.Vouches(asking) // A replica has none.
			shown, longest = append(shown, vouches...), certificates.Follow(asking, longest, location)
			cancel()
		}
	}
	// Retired keys must not be able to make a true certificate fail.
	finder := new(coldstart.Finder)
	finder.Learn(chain, longest.Current().Number == chain.Current().Number)
	finder.Look("", sources)
	finder.Add(shown)
	return &basecheck.Check{Chain: chain, Head: head, End: math.MaxUint64, Finder: finder, Log: log}
}

// refuseFalseBases finishes the check, given the replay up to the certificate's head as options.From.
func refuseFalseBases(ctx context.Context, c *basecheck.Check, copies *provenlog.Copies, log replay.Log, options replay.Options) error {
	if err := c.MakeRest(ctx, log, options); err != nil {
		return err
	}
	found := c.Outcome(ctx).False
	if later := longestVouched(ctx, c, copies); later != nil {
		c.Head, log.Size, log.Stored, log.NewReader = later.Tree, later.Tree.Size(), later.Stored(), later.NewReader
		if err := c.MakeRest(ctx, log, options); err != nil {
			return err
		}
		found = c.Outcome(ctx).False
	}
	var refusal error
	for _, b := range found {
		refusal = errors.Join(refusal, fmt.Errorf("%s. No check may start from it", b))
	}
	return refusal
}

// longestVouched returns the log up to the longest base after the head, or nil. The signers' own description gives its root.
func longestVouched(ctx context.Context, c *basecheck.Check, copies *provenlog.Copies) *provenlog.Log {
	head, epoch := c.Chain.Current().Record.Head, c.Chain.Current().Number
	for _, vouched := range slices.Backward(c.Finder.Word().Vouched(rules.Ruling{})) {
		if vouched.Size <= head.Size {
			break
		}
		b, err := c.Finder.Describe(ctx, vouched.BaseID)
		if err != nil || b.Epoch != epoch {
			continue
		}
		if later := copies.Prove(b.Tree, provenlog.Lost(c.Chain.Records(0)...)); later != nil && later.Tree.Contains(head.Size, head.Root) {
			return later
		}
	}
	return nil
}
