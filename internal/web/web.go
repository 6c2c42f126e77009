// Package web is the members' page as a set of static files, and a server for them.
//
// The page is the Go client, built as WebAssembly. Package wasm is its main, reading and jobs are the calls
// that its script makes through bridge, and the folder page has that script, which only draws.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/trust"
)

//go:embed page
var embedded embed.FS

// Command build adds programFile. New adds the others.
const (
	programFile = "cadastre.wasm.bin"
	releaseFile = "RELEASE"
	sumsFile    = "SHA256SUMS"
	trustFile   = "registry.trust"
	indexFile   = "index.html"
)

// pagePolicy is the document's content policy. Only the worker talks to the registry, so the document may reach nothing but its own files.
const pagePolicy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"worker-src 'self'; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types worker"

// ErrNotBuilt means that this program was built by `go build` alone.
var ErrNotBuilt = errors.New("this program was built without the page: build it with `make build`")

// A Site is the page for one registry.
type Site struct {
	files map[string][]byte
	// WorkerPolicy is the content policy for worker.js, which only a header can set.
	WorkerPolicy string
}

// New returns the page of a release.
func New(chain *trust.Chain, release string) (*Site, error) {
	page, err := fs.Sub(embedded, "page")
	if err != nil {
		return nil, err
	}
	return newSite(page, chain, release)
}

func newSite(page fs.FS, chain *trust.Chain, release string) (*Site, error) {
	files := map[string][]byte{releaseFile: []byte(release + "\n")}
	err := fs.WalkDir(page, ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && !strings.HasSuffix(name, ".d.ts") {
			files[name], err = fs.ReadFile(page, name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if files[programFile] == nil {
		return nil, ErrNotBuilt
	}
	// The policy is in the file too, for hosts that set no header.
	files[indexFile] = bytes.Replace(files[indexFile], []byte("<!-- policy -->"), []byte(`<meta http-equiv="Content-Security-Policy" content="`+pagePolicy+`">`), 1)
	// Otherwise each level of imports would cost a round trip.
	var preloads []byte
	for _, name := range slices.Sorted(maps.Keys(files)) {
		switch folder := path.Dir(name); {
		case path.Ext(name) != ".js":
		case folder == "member" || name == "passkey.js" || folder == "screens" && name != "screens/lookup.js":
			// HTTP/1.1 brings five files a round trip, so those that a first lookup can do without come last.
			preloads = fmt.Appendf(preloads, `<link rel="modulepreload" href="%s" fetchpriority="low">`, name)
		case folder != ".":
			preloads = fmt.Appendf(preloads, `<link rel="modulepreload" href="%s">`, name)
		}
	}
	files[indexFile] = bytes.Replace(files[indexFile], []byte("<!-- modules -->"), preloads, 1)
	var sums []byte
	for _, name := range slices.Sorted(maps.Keys(files)) {
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(files[name]), name)
	}
	files[sumsFile], files[trustFile] = sums, chain.Marshal()
	return &Site{files, workerPolicy(chain)}, nil
}

// policyHost is all that a policy can name, which is no IPv6 address, and no name with an underscore.
var policyHost = regexp.MustCompile(`^[A-Za-z0-9-]+(\.[A-Za-z0-9-]+)*\.?$`)

// workerPolicy allows any HTTPS, since a recovery may move every node to where no policy could foresee.
// Plain HTTP may go only to the hosts that have such a node now, unless the policy cannot name one of them.
func workerPolicy(chain *trust.Chain) string {
	config := chain.Current().Config
	nodes := slices.Clone(config.Replicas)
	for _, cosigner := range slices.Concat(config.Mirrors.Members, config.Witnesses.Members) {
		nodes = append(nodes, cosigner.URL)
	}
	sources := []string{"https:"}
	for _, node := range nodes {
		switch u, err := url.Parse(node); {
		case err != nil || u.Scheme != "http":
		case policyHost.MatchString(u.Hostname()):
			sources = append(sources, "http://"+u.Hostname()+":*")
		default:
			sources = append(sources, "http:")
		}
	}
	slices.Sort(sources)
	return "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; connect-src " + strings.Join(slices.Compact(sources), " ")
}

// Build is the digest of all the files but the trust file. It is the same for all who build a release with one version of Go.
func (s *Site) Build() string { return fmt.Sprintf("%x", sha256.Sum256(s.files[sumsFile])) }

// Write puts the files in a directory, in place of any with their names.
func (s *Site) Write(dir string) error {
	for name, content := range s.files {
		file := filepath.Join(dir, name)
		if err := durable.MkdirAll(filepath.Dir(file), 0o755); err != nil {
			return err
		}
		if err := durable.WriteFile(file, content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
