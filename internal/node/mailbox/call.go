package mailbox

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

const (
	// Path is the start of all calls.
	Path = "/mailbox/"

	slotPath   = Path + "slot"
	slotsPath  = Path + "slots"
	bodiesPath = Path + "bodies/"

	scheme     = "Cadastre-Pass "
	callDomain = "cadastre/mailbox/call/v1\n"
)

func callDigest(pass *Pass, mirror sig.PublicKey, method, target string) [32]byte {
	return entry.Sum(callDomain, fmt.Appendf(pass.unsigned(), "%s\n%s\n%s\n", mirror, method, target))
}

// authorization signs a call of target, which is a path with its query, at one mirror.
func authorization(pass *Pass, deputy *sig.PrivateKey, mirror sig.PublicKey, method, target string) string {
	s := deputy.Sign(callDigest(pass, mirror, method, target))
	return fmt.Sprintf("%s%s %x", scheme, base64.StdEncoding.EncodeToString(pass.Text()), s[:])
}

// caller returns the pass of a call, if its key signed the pass and its deputy signed this call to this mirror.
func caller(r *http.Request, mirror sig.PublicKey) (Pass, bool) {
	encoded, signature, _ := strings.Cut(strings.TrimPrefix(r.Header.Get("Authorization"), scheme), " ")
	text, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return Pass{}, false
	}
	pass, err := ParsePass(text)
	var s sig.Signature
	return pass, err == nil && s.UnmarshalText([]byte(signature)) == nil && pass.Signed() &&
		sig.Verify(pass.Deputy, callDigest(&pass, mirror, r.Method, r.URL.RequestURI()), s)
}
