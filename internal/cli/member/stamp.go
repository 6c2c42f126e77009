package member

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// clockSlack is how far a drafter's clock may be ahead of a trustee's. That time is waited out.
const clockSlack = 5 * time.Second

// checkStamps keeps the keys from signing a post-dated change, which as an order no later one could outrank.
func checkStamps(cmd *cobra.Command, flags *flagset.Signer, c *client.Client, b client.Bundle) error {
	keys, err := flags.ReadKeys()
	if err != nil || len(keys) == 0 {
		return err
	}
	// This comes first, and for every key, since the trust file may be older than a trustee's appointment.
	unproven := c.CheckStamp(cmd.Context(), b.Newest())
	if errors.Is(unproven, client.ErrPostdated) {
		return unproven
	}
	byTrustee := func() bool {
		return slices.ContainsFunc(keys, func(key *sig.PrivateKey) bool { return signers.Trustees(&c.Chain().Current().Config, key.Public()) > 0 })
	}
	if ahead := aheadOfClock(b); ahead > 0 && (byTrustee() || isInReach(cmd, c) && byTrustee()) {
		if ahead > clockSlack || !sleep.For(cmd.Context(), ahead) {
			return fmt.Errorf("%w: its stamp is at least %s ahead of this machine's clock, so it could outrank later orders; have it drafted again, or set the clock", client.ErrPostdated, ahead.Round(time.Second))
		}
	}
	_, offline := errors.AsType[*client.UnavailableError](unproven)
	switch known := slices.ContainsFunc(c.Chain().Epochs(), func(e *trust.Epoch) bool { return e.Context == b[0].Context }); {
	case unproven == nil:
	case !known: // a recovery's order on members' keys is signed before its epoch opens
		fmt.Fprintln(cmd.ErrOrStderr(), "The stamp is not checked, since the change is for an epoch that the trust file lacks. Unless a recovery is under way, get a current trust file first.")
	case !byTrustee():
		fmt.Fprintln(cmd.ErrOrStderr(), "The stamp is not checked, so a trustee must not sign it:", unproven)
	case offline:
		return fmt.Errorf("no checkpoint in the file proves its stamp, so get a current trust file, have it drafted again, or sign where a replica answers: %w", unproven)
	default:
		return unproven
	}
	return nil
}

// aheadOfClock returns how far the highest seq is in the future, up to a year. Commands take a seq
// from their clock, and it ranks the orders that are drafted at one size of the log.
func aheadOfClock(b client.Bundle) time.Duration {
	const year = uint64(365 * 24 * time.Hour / time.Microsecond)
	now := uint64(time.Now().UnixMicro())
	latest := now
	for _, change := range b {
		latest = max(latest, change.Stamp.Seq)
	}
	return time.Duration(min(latest-now, year)) * time.Microsecond
}
