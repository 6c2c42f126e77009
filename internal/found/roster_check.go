package found

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"meridian.example/cadastre/sig"
)

// These checks are not in trust.Config.Check, which decides whether a signed
// record is valid: records that fail them exist, and must still verify.

// readURL refuses an address that is secret or cannot work. No error quotes a password.
func readURL(text string) (string, error) {
	u, err := url.Parse(text)
	if err != nil && strings.Contains(text, "@") || err == nil && u.User != nil {
		return "", errors.New("the URL holds a user name or a password, and the trust file is public: remove it")
	}
	if err != nil {
		return "", fmt.Errorf("%w: write https://HOST[:PORT]", err)
	}
	if port, err := strconv.ParseUint(u.Port(), 10, 16); u.Port() != "" && (err != nil || port == 0) {
		return "", fmt.Errorf("%.200s has the port %.20s, and ports run from 1 to 65535", text, u.Port())
	}
	if host, err := netip.ParseAddr(u.Hostname()); u.Host != "" && u.Hostname() == "" || err == nil && host.IsUnspecified() {
		return "", fmt.Errorf("%.200s is an address to listen on: write the one at which others reach it", text)
	}
	return strings.TrimRight(text, "/"), nil
}

// readKey refuses a key that nobody can sign with.
func readKey(text string) (sig.PublicKey, error) {
	key, err := sig.ParsePublicKey(text)
	if err != nil {
		return key, err
	}
	return key, key.CheckUsable()
}

// checkSharing refuses a registrar's key that has a second role, so that one
// theft would take both.
func (r *Roster) checkSharing() error {
	roles := map[sig.PublicKey]string{r.Config.LogKey: "the log"}
	for _, t := range r.Config.Trustees {
		roles[t.Key] = "trustee " + t.Name
	}
	for _, m := range r.Config.Cosigners() {
		roles[m.Key] = m.Name
	}
	for _, registrar := range r.Pool.Contacts {
		if other, shared := roles[registrar.Key]; shared {
			return fmt.Errorf("a registrar and %s have the same key: each needs its own", other)
		}
	}
	return nil
}
