package member

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/registry/sending"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// clockSlack is how far a drafter's clock may be ahead of a trustee's. That time is waited out.
const clockSlack = 5 * time.Second

func hasTrustee(c *client.Client, keys []*sig.PrivateKey) bool {
	return slices.ContainsFunc(keys, func(key *sig.PrivateKey) bool { return signers.Trustees(&c.Chain().Current().Config, key.Public()) > 0 })
}

// checkToSign is checkStamps, and also keeps trustees from signing an order that a holder could outrun.
func checkToSign(cmd *cobra.Command, flags *flagset.Signer, c *client.Client, b client.Bundle) (mayBeTrustee bool, _ error) {
	keys, err := flags.ReadKeys()
	if err != nil {
		return false, err
	}
	for _, change := range b {
		if err := precheck.FitsAnOrder(change); err != nil && hasTrustee(c, keys) {
			return true, err
		}
	}
	return checkStamps(cmd, flags, c, b)
}

// checkToSubmit is checkToSign for keys that sign as they submit. That needs a replica anyway, so no key signs an unproven
// stamp: the leader would refuse a post-dated change today, but a replica or the file would keep the signatures.
func checkToSubmit(cmd *cobra.Command, flags *flagset.Signer, c *client.Client, b client.Bundle) error {
	if len(flags.KeyFiles) == 0 {
		return nil
	}
	err := c.CheckStamp(cmd.Context(), b.Newest())
	if knowsContext(c, b) && c.Chain().Current().Context != b[0].Context { // a recovery has voided it, and sending it only tells its outcome
		return nil
	}
	if err == nil {
		_, err = checkToSign(cmd, flags, c, b)
	}
	return heldBack(b, err)
}

// heldBack returns an objection to sending some changes, as an unknown outcome if one of them is in doubt.
func heldBack(b client.Bundle, objection error) error {
	i := slices.IndexFunc(b, func(change *client.Change) bool { return change.InDoubt })
	if objection == nil || i < 0 {
		return objection
	}
	return writeError{sending.HeldBack(b[i], objection)}
}

func knowsContext(c *client.Client, b client.Bundle) bool {
	return slices.ContainsFunc(c.Chain().Epochs(), func(e *trust.Epoch) bool { return e.Context == b[0].Context })
}

// checkStamps keeps the keys from signing a post-dated change, which as an order no later one could outrank.
// It reports whether one of them may be a trustee's. A trust file that does not prove the stamp may be too old to tell.
func checkStamps(cmd *cobra.Command, flags *flagset.Signer, c *client.Client, b client.Bundle) (mayBeTrustee bool, _ error) {
	keys, err := flags.ReadKeys()
	if err != nil || len(keys) == 0 {
		return false, err
	}
	// This comes first, and for every key, since the trust file may be older than a trustee's appointment.
	unproven := c.CheckStamp(cmd.Context(), b.Newest())
	if errors.Is(unproven, client.ErrPostdated) {
		return true, unproven
	}
	byTrustee := func() bool { return hasTrustee(c, keys) }
	if ahead := aheadOfClock(b); ahead > 0 && (byTrustee() || isInReach(cmd, c) && byTrustee()) {
		if ahead > clockSlack || !sleep.For(cmd.Context(), ahead) {
			return true, fmt.Errorf("%w: its stamp is at least %s ahead of this machine's clock, so it could outrank later orders; have it drafted again, or set the clock", client.ErrPostdated, ahead.Round(time.Second))
		}
	}
	_, offline := errors.AsType[*client.UnavailableError](unproven)
	switch {
	case unproven == nil:
	case !byTrustee():
		fmt.Fprintln(cmd.ErrOrStderr(), "The stamp is not checked, so a trustee must not sign it:", unproven)
	case !knowsContext(c, b):
		return true, errors.New("its stamp cannot be checked, since it is for an epoch that the trust file lacks: get a current trust file, or sign a recovery's order along with its record, by --member-keys")
	case offline:
		return true, fmt.Errorf("no checkpoint in the file proves its stamp, so get a current trust file, have it drafted again, or sign where a replica answers: %w", unproven)
	default:
		return true, unproven
	}
	return unproven != nil || byTrustee(), nil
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
