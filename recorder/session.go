package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A session is one user. It goes through the client library, or, if it is raw, asks one
// replica at a time over plain HTTP, so that no bad reply is hidden by a retry.
type session struct {
	name, dir string
	raw       bool
	only      []string // the URLs that it asks, if not the replicas
	client    atomic.Pointer[client.Client]

	mu     sync.Mutex
	newest checkpoint.Number
}

func (s *session) floor() checkpoint.Number {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest
}

func (s *session) saw(n checkpoint.Number) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest.Less(n) {
		s.newest = n
	}
}

func minimum(n checkpoint.Number) string {
	if n.Epoch > 0 {
		return "min=" + n.String()
	}
	return "min="
}

// restart opens a new client on the session's memory.
func (s *session) restart(trustFile string) {
	c, err := client.Open(trustFile, client.Options{Dir: s.dir, Replicas: s.only, Notify: func(client.Notice) {}})
	must(err)
	if old := s.client.Swap(c); old != nil {
		time.AfterFunc(20*time.Second, old.Close)
	}
}

func joined(hashes []checkpoint.Hash) (b []byte) {
	for _, h := range hashes {
		b = append(b, h[:]...)
	}
	return b
}

// note records a signed checkpoint, once.
func (l *load) note(from string, s *checkpoint.Signed) {
	if from == "client" {
		if _, known := l.noted.LoadOrStore(s, true); known {
			return
		}
	}
	text := s.Bytes()
	if _, known := l.noted.LoadOrStore(sha256.Sum256(text), true); !known {
		add(l.record, &l.Notes, &note{from, now(), string(text)})
	}
}

// watch records the heads that one replica presents.
func (l *load) watch(ctx context.Context, replica *node) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var h api.Head
		if fetchJSON(2*time.Second, replica.url()+api.PathHead, nil, &h) == nil && h.Checkpoint != nil && len(h.Seal) == 33 {
			replica.heard.Store(now())
			l.note(replica.name, h.Checkpoint)
			l.stateRoots.LoadOrStore(trust.NumberOf(h.Checkpoint.Checkpoint), [32]byte(h.Seal[1:]))
		}
	}
}

func (l *load) nameOf(url string) string {
	for _, r := range l.c.servers() {
		if r.url() == url {
			return r.name
		}
	}
	return url
}

// ask makes a read and records it. The head is nil if the call failed or was raw.
func (l *load) ask(s *session, r *read) (head *client.Head) {
	if r.Kind == "document" {
		return l.askAt(s, anyOf(l.c.replicas), r)
	}
	at := anyOf(l.c.servers())
	if r.Kind == "rdap" && at.rdap == "" || r.Kind == "whois" && at.whois == "" {
		*r = *cellRead("cell", r.Cell)
	}
	return l.askAt(s, at, r)
}

// askAt is ask, with the server for a raw read.
func (l *load) askAt(s *session, at *node, r *read) (head *client.Head) {
	r.Session, r.Raw, r.Start = s.name, s.raw, now()
	r.Process = at.starts.Load()
	if s.raw {
		r.Replica = at.name
		if r.Min.Epoch == 0 {
			r.Min = s.floor()
		}
	}
	var err error
	switch r.Kind {
	case "history":
		err = l.history(s, at, r)
	case "rdap", "whois":
		r.Session, r.Raw, r.Replica, r.Min = "", true, at.name, checkpoint.Number{}
		err = l.stock(at, r)
	case "entry":
		var e api.Entry
		if err = fetchJSON(5*time.Second, fmt.Sprintf("%s%s?index=%d&%s", at.url(), api.PathEntry, r.Index, minimum(r.Min)), nil, &e); err == nil {
			r.At, r.Hash, r.Proof = e.Checkpoint, leafHash(e.Entry), joined(e.Proof)
		}
	case "document":
		err = l.document(at, r)
	default:
		head, err = l.lookUp(s, at, r)
	}
	if r.Process != at.starts.Load() || !r.Raw {
		r.Process = 0
	}
	if r.End = now(); err != nil {
		r.Failed, r.Why = true, brief(err)
		if status, ok := errors.AsType[*statusError](err); ok {
			r.Code = status.code
		}
	} else if s.raw && r.Session != "" {
		s.saw(r.At)
		r.End = now()
	}
	add(l.record, &l.Reads, r)
	return head
}

func (l *load) lookUp(s *session, at *node, r *read) (*client.Head, error) {
	q, err := state.ParseQuery(r.Query)
	must(err)
	if !s.raw {
		a, err := s.client.Load().Lookup(context.Background(), q)
		if err != nil {
			return nil, err
		}
		r.Replica, r.At, r.Root, r.StateRoot = l.nameOf(a.Replica), a.Head.Number, a.Head.Tree.Root[:], a.Head.StateRoot[:]
		r.Saw, r.Dated, r.Fenced = l.see(a.Answer), a.Head.Time.Unix(), a.Fence != nil
		l.note("client", a.Head.Signed)
		return a.Head, nil
	}
	target, body := api.PathLookup+"?q="+url.QueryEscape(r.Query)+"&"+minimum(r.Min), []byte(nil)
	switch rand.IntN(10) {
	case 0:
		target, body = api.PathLookups+"?"+minimum(r.Min), []byte(r.Query+"\n")
	case 1: // which may be older than this server's last answer
		target, r.Process = target+pick([]string{"&step=250", "&step=2000"}), 0
	}
	reply, header, err := fetch(5*time.Second, at.url()+target, body)
	if err != nil {
		return nil, err
	}
	a, err := api.ParseAnswer(reply)
	if err != nil {
		return nil, err
	}
	if r.Proof, err = a.NextProof(); err != nil {
		return nil, err
	}
	r.At, r.Dated, r.Fenced = a.Checkpoint, a.Cosigned, header.Get(api.HeaderFenced) != ""
	if known, ok := l.stateRoots.Load(r.At); ok {
		root := known.([32]byte)
		if answer, err := state.Verify(root, q, r.Proof); err == nil {
			r.Saw, r.StateRoot, r.Proof = l.see(answer), root[:], nil
		}
	}
	return nil, nil
}

func (l *load) history(s *session, at *node, r *read) error {
	limit := pick([]int{1, 5, 20, 20, 100})
	if !s.raw {
		subject, err := history.ParseSubject(r.Query)
		must(err)
		h, err := s.client.Load().History(context.Background(), subject, r.Before, limit)
		if err != nil {
			return err
		}
		r.At, r.Next, r.Fenced = h.Checkpoint, h.Next, h.Fenced
		for _, it := range h.Items {
			r.Items = append(r.Items, item{it.Index, leafHash(it.Change.Bytes()), string(it.Standing)})
		}
		return nil
	}
	reply, header, err := fetch(5*time.Second, fmt.Sprintf("%s%s?q=%s&before=%d&limit=%d&%s", at.url(), api.PathHistory, url.QueryEscape(r.Query), min(r.Before, 1<<40), limit, minimum(r.Min)), nil)
	var page history.Page
	if err == nil {
		err = json.Unmarshal(reply, &page)
	}
	if err != nil {
		return err
	}
	r.At, r.Next, r.Fenced = page.Checkpoint, page.Next, header.Get(api.HeaderFenced) != ""
	for _, e := range page.Entries {
		standing := "unaudited"
		if e.Quarantine != nil {
			standing = "kept"
			if v := e.Quarantine.Verdicts.Find(e.Index); v != nil && v.Partly() {
				standing = "partly-set-aside"
			} else if v != nil {
				standing = "set-aside"
			}
		}
		r.Items = append(r.Items, item{e.Index, leafHash(e.Entry), standing})
	}
	return nil
}

var (
	whoisAt     = regexp.MustCompile(`(?m)^% Checkpoint (\d+):(\d+), cosigned (\S+)`)
	whoisProof  = regexp.MustCompile(`(?m)^% proof:\s+([\w+/]{4})`)
	whoisMark   = regexp.MustCompile(`(?m)^mark:\s+(\S+)`)
	whoisRoute  = regexp.MustCompile(`(?m)^route:\s+(\S+)\norigin:\s+(\S+)(?:\nmax-length:\s+(\S+))?`)
	rdapRoute   = regexp.MustCompile(`route (\S+) (\S+)(?: max-length (\S+))?`)
	whoisHolder = regexp.MustCompile(`(?m)^org:\s+(\S+)`)
)

// stock asks over RDAP or WHOIS, and saves a few answers for cadastre verify.
func (l *load) stock(at *node, r *read) (err error) {
	var body []byte
	var handle string
	if r.Earlier = at.program != "cadastre"; r.Kind == "rdap" {
		if body, _, err = fetch(5*time.Second, at.scheme()+at.rdap+"/ip/"+r.Query, nil); err != nil {
			return err
		}
		var a struct {
			At       string `json:"cadastre0_checkpoint"`
			Entities []struct {
				Handle string
				Roles  []string
			}
			Remarks, Notices []struct {
				Title       string
				Description []string
			}
		}
		if err := json.Unmarshal(body, &a); err != nil {
			return err
		}
		_, _ = fmt.Sscanf(a.At, "%d:%d", &r.At.Epoch, &r.At.Size)
		for _, e := range a.Entities {
			if e.Roles[0] == "registrant" || handle == "" {
				handle = e.Handle
			}
		}
		for _, m := range a.Remarks {
			switch m.Title {
			case "mark":
				r.Saw.Mark = m.Description[0]
			case "Routing":
				r.Saw.Routes = routesIn(rdapRoute, strings.Join(m.Description, "\n"))
			}
		}
		for _, m := range a.Notices {
			r.Fenced = r.Fenced || m.Title == "Registry Fenced"
		}
	} else {
		conn, err := net.DialTimeout("tcp", at.whois, 2*time.Second)
		if err != nil {
			return err
		}
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
		fmt.Fprintf(conn, "-r %s\r\n", strings.TrimSpace(r.Flag+" "+r.Query))
		if body, err = io.ReadAll(conn); err != nil {
			return err
		}
		m := whoisAt.FindSubmatch(body)
		if m == nil || !bytes.HasSuffix(body, []byte("\n\n")) {
			return fmt.Errorf("whois says %.200q", body)
		}
		r.At.Epoch, _ = strconv.ParseUint(string(m[1]), 10, 64)
		r.At.Size, _ = strconv.ParseUint(string(m[2]), 10, 64)
		dated, _ := time.Parse(time.RFC3339, string(m[3]))
		r.Dated, r.Fenced = dated.Unix(), bytes.Contains(body, []byte("% WARNING:"))
		r.Saw.Routes = routesIn(whoisRoute, string(body))
		if m := whoisProof.FindSubmatch(body); m != nil {
			if start, err := base64.StdEncoding.DecodeString(string(m[1])); err == nil {
				r.Wording = start[0]
			}
		}
		if m := whoisMark.FindSubmatch(body); m != nil {
			r.Saw.Mark = string(m[1])
		}
		if m := whoisHolder.FindSubmatch(body); m != nil {
			handle = string(m[1])
		}
	}
	holder := stranger
	if handle == "POOL" {
		holder = pool
	} else if n, err := strconv.Atoi(strings.TrimPrefix(handle, handles)); err == nil {
		holder = n
	}
	if r.Flag == "" {
		r.Saw.Spans = []span{{r.Cell, r.Cell, holder}}
	}
	if _, known := l.noted.LoadOrStore(fmt.Sprint(r.Kind, r.Flag != "", r.Earlier, r.At.Epoch, r.Fenced, at.name), true); !known || rand.IntN(200) == 0 {
		_ = os.WriteFile(l.c.path("answers", fmt.Sprint(r.Kind, "-", at.name, "-", r.Start, map[bool]string{true: ".earlier"}[r.Earlier])), body, 0o644)
	}
	return nil
}

// document asks as a trustee, or if r.Of is a stranger with a key that may not read it.
func (l *load) document(at *node, r *read) error {
	key := l.c.reader()
	if r.Of == stranger {
		key = l.c.operator
	}
	request := api.DocumentRequest{Index: r.Index, Hash: r.Hash, Time: time.Now().Unix(), Key: key.Public()}
	request.Signature = key.Sign(request.Digest(l.first().Chain().ID()))
	body, _ := json.Marshal(request)
	reply, _, err := fetch(5*time.Second, at.url()+api.PathDocument+"?"+minimum(r.Min), body)
	if err == nil && sha256.Sum256(append([]byte("cadastre/document/v1\n"), reply...)) != r.Hash {
		l.found("S1", "wrong-document", "%s", r)
	}
	return err
}

// send submits a change and records the outcome. A raw session uses at.
func (l *load) send(s *session, at *node, c *change, again bool) *submit {
	return l.sendMany(s, at, []*change{c}, again)[0]
}

func (l *load) sendMany(s *session, at *node, changes []*change, again bool) (submits []*submit) {
	one := Call{Session: s.name, Raw: s.raw, Start: now()}
	var drafts []*client.Change
	for _, c := range changes {
		drafts = append(drafts, c.Change)
		submits = append(submits, &submit{Call: one, Change: c.n, Again: again, Bulk: len(changes) > 1})
	}
	if s.raw {
		sendRaw(s, at, drafts, submits)
	} else {
		for i, result := range s.client.Load().SubmitMany(context.Background(), drafts) {
			l.settle(submits[i], result)
		}
	}
	end := now()
	for i, w := range submits {
		w.End = end
		add(l.record, &l.Submits, w)
		if w.Outcome == "saved" && !again {
			l.saved(changes[i], w)
		}
	}
	return submits
}

func (l *load) settle(w *submit, result client.Result) {
	w.Outcome = string(client.OutcomeOf(result.Err))
	if result.Err != nil {
		w.Why = brief(result.Err)
	}
	if refusal, ok := errors.AsType[*client.RefusedError](result.Err); ok {
		w.Retry = refusal.Temporary
	}
	_, w.SetAside = errors.AsType[*client.SetAsideError](result.Err)
	if r := result.Receipt; r != nil {
		w.At, w.Root = trust.NumberOf(r.Checkpoint.Checkpoint), r.Checkpoint.Root[:]
		w.Index, w.Proof = r.Index, joined(r.Proof)
		l.note("client", r.Checkpoint)
	}
}

func sendRaw(s *session, at *node, changes []*client.Change, submits []*submit) {
	post(s, at, api.PathSubmit, changes, submits)
}

// enquire asks what would become of a change. It records an answer that is no mere "send it".
func (l *load) enquire(s *session, at *node, c *change) {
	w := &submit{Call: Call{Session: s.name, Raw: true, Start: now()}, Change: c.n, Again: true, Enquiry: true}
	post(s, at, api.PathEnquire, []*client.Change{c.Change}, []*submit{w})
	if w.End = now(); !w.NoReply {
		add(l.record, &l.Submits, w)
	}
}

func post(s *session, at *node, path string, changes []*client.Change, submits []*submit) {
	var request api.SubmitRequest
	for _, c := range changes {
		one := api.Submission{Entry: c.Bytes()}
		for _, d := range c.Documents {
			one.Documents = append(one.Documents, d)
		}
		request.Changes = append(request.Changes, one)
	}
	body, _ := json.Marshal(request)
	var reply api.SubmitReply
	floor := s.floor()
	err := fetchJSON(20*time.Second, at.url()+path+"?"+minimum(floor), body, &reply)
	if err == nil && len(reply.Results) != len(changes) {
		err = errors.New("not one result each")
	}
	for i, w := range submits {
		w.Replica, w.Min = at.name, floor
		if err != nil {
			w.Outcome, w.Why, w.NoReply = "unknown", brief(err), true
			status, answered := errors.AsType[*statusError](err)
			dial, _ := errors.AsType[*net.OpError](err)
			if answered && status.code != http.StatusInternalServerError || dial != nil && dial.Op == "dial" {
				w.Outcome, w.Retry = "refused", true
			}
			continue
		}
		r := reply.Results[i]
		w.Outcome, w.Why, w.Retry, w.Final, w.Stalled = string(r.Outcome), r.Reason, r.Retry, r.Final, reply.Stalled
		if r.Outcome == api.Saved {
			w.At, w.Index, w.Proof, w.SetAside = reply.Checkpoint, r.Index, joined(r.Proof), r.SetAside
			s.saw(w.At)
		}
	}
}
