package mailbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var operator = trusttest.Key("operator")

// A scene is three mirrors' mailboxes, reached without a socket, so that time can be faked.
type scene struct {
	t       *testing.T
	chain   atomic.Pointer[trust.Chain]
	mirrors []*standIn
}

type standIn struct {
	dir    string
	config Mirror
	sent   atomic.Int64 // bytes of replies

	mu      sync.Mutex
	keeper  *Keeper
	handler http.Handler
}

func inScene(t *testing.T, test func(*scene)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &scene{t: t}
		founding := trusttest.Founding(1, 1, 3)
		for i, m := range founding.Config.Mirrors.Members {
			founding.Config.Mirrors.Members[i].URL = "https://" + m.Name + ".example"
		}
		s.chain.Store(trusttest.Found(t, founding))
		for _, m := range s.chain.Load().Current().Config.Mirrors.Members {
			mirror := &standIn{dir: t.TempDir(), config: Mirror{
				Key: m.Key, Chain: s.chain.Load, Log: slog.New(slog.DiscardHandler),
				IsOperator: func(key sig.PublicKey) bool { return key == operator.Public() },
			}}
			mirror.restart()
			s.mirrors = append(s.mirrors, mirror)
		}
		test(s)
	})
}

func (m *standIn) restart() {
	keeper := OpenKeeper(m.dir, m.config)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.keeper, m.handler = keeper, keeper.Handler()
}

// become puts a handler before the true one.
func (m *standIn) become(h func(w http.ResponseWriter, r *http.Request, honest http.Handler)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	honest := m.keeper.Handler()
	m.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { h(w, r, honest) })
}

func down(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusBadGateway)
}
func frozen(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }

// show makes a mirror list the items at once, whatever it is sent.
func (m *standIn) show(items ...item) {
	m.become(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_ = json.NewEncoder(w).Encode(listing{Items: items})
	})
}

func (s *scene) RoundTrip(r *http.Request) (*http.Response, error) {
	for i, member := range s.chain.Load().Current().Config.Mirrors.Members {
		if strings.HasPrefix(r.URL.String(), member.URL+Path) {
			m, w := s.mirrors[i], httptest.NewRecorder()
			m.mu.Lock()
			h := m.handler
			m.mu.Unlock()
			h.ServeHTTP(w, r)
			m.sent.Add(int64(w.Body.Len()))
			if err := r.Context().Err(); err != nil {
				return nil, err
			}
			return w.Result(), nil
		}
	}
	return nil, errors.New("no such mirror")
}

func (s *scene) trustee(i int) *sig.PrivateKey {
	return trusttest.Key(s.chain.Load().Current().Config.Trustees[i].Name)
}

func (s *scene) open(role Role, key *sig.PrivateKey) *Box {
	s.t.Helper()
	deputy := sig.GenerateKey()
	pass := NewPass(s.chain.Load(), role, key.Public(), deputy.Public())
	s.must(pass.Sign(key))
	b, err := openOn(&http.Client{Transport: s}, s.chain.Load(), pass, deputy)
	s.must(err)
	s.t.Cleanup(b.Close)
	return b
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) post(b *Box, body string) {
	s.t.Helper()
	s.must(b.Post(s.t.Context(), []byte(body)))
	synctest.Wait()
}

// letterOf is what b would post, with a date of its choice.
func letterOf(b *Box, sent time.Time, body string) item {
	return item{seal(b.pass, b.deputy, sent.UnixNano(), []byte(body)), []byte(body)}
}

func bodiesOf(v View) string {
	var bodies []string
	for _, l := range v.Letters {
		bodies = append(bodies, string(l.Body))
	}
	return strings.Join(bodies, " ")
}

// expect fails unless a trustee now reads these bodies.
func (s *scene) expect(want string) View {
	s.t.Helper()
	v, err := s.open(Trustee, s.trustee(0)).Read(s.t.Context())
	s.must(err)
	if got := bodiesOf(v); got != want {
		s.t.Fatalf("read %.60q, want %.60q", got, want)
	}
	return v
}

// await returns how long it took until a view had these bodies.
func (s *scene) await(views <-chan View, want string) time.Duration {
	s.t.Helper()
	for start, limit := time.Now(), time.After(time.Hour); ; {
		select {
		case v := <-views:
			if bodiesOf(v) == want {
				return time.Since(start)
			}
		case <-limit:
			s.t.Fatalf("never read %.60q", want)
		}
	}
}

var long = strings.Repeat("record ", 150_000)

func TestAWatcherSeesEachLetterAtOnceAndFetchesALongOneOnce(t *testing.T) {
	inScene(t, func(s *scene) {
		commander, views := s.open(Commander, operator), s.open(Trustee, s.trustee(0)).Watch(s.t.Context())
		for _, body := range []string{"fence", long, long, ""} {
			time.Sleep(time.Minute)
			s.post(commander, body)
			if took := s.await(views, body); took > 0 {
				s.t.Errorf("a letter of %d bytes took %s", len(body), took)
			}
		}
		if sent := s.mirrors[0].sent.Load() + s.mirrors[1].sent.Load() + s.mirrors[2].sent.Load(); sent > int64(len(long))*11/10 {
			s.t.Errorf("the mirrors sent %d bytes for a letter of %d", sent, len(long))
		}
	})
}

func TestOnlyTrusteesAndOperatorsUseTheMailbox(t *testing.T) {
	inScene(t, func(s *scene) {
		s.post(s.open(Commander, operator), "ruling")
		for _, key := range []*sig.PrivateKey{trusttest.Key("stranger"), trusttest.Key("log-1"), trusttest.Key("mirror-0")} {
			b := s.open(Commander, key)
			_, readErr := b.Read(s.t.Context())
			if postErr := b.Post(s.t.Context(), []byte("junk")); !errors.Is(readErr, ErrRefused) || !errors.Is(postErr, ErrRefused) {
				s.t.Errorf("reading gave %v, and posting %v", readErr, postErr)
			}
		}
		// A pass that its key never signed, and an operator's in a trustee's role.
		forged, promoted := s.open(Commander, trusttest.Key("stranger")), s.open(Commander, operator)
		forged.pass.From, promoted.pass.Role = operator.Public(), Trustee
		s.must(promoted.pass.Sign(operator))
		for _, b := range []*Box{forged, promoted} {
			if _, err := b.Read(s.t.Context()); err == nil || b.Post(s.t.Context(), []byte("junk")) == nil {
				s.t.Errorf("the pass was taken:\n%s", b.pass.Text())
			}
		}
		s.expect("ruling")
	})
}

func TestAMirrorCannotRepeatACallAtAnother(t *testing.T) {
	inScene(t, func(s *scene) {
		other := s.mirrors[1].keeper.Handler()
		s.mirrors[0].become(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { other.ServeHTTP(w, r) })
		if v := s.expect(""); v.Answered != 2 || len(v.Problems) != 1 || !strings.Contains(v.Problems[0].Error(), "401") {
			s.t.Errorf("%+v", v)
		}
	})
}

func TestOneHostileMirrorChangesNothingThatIsRead(t *testing.T) {
	lies := map[string]func(s *scene, commander *Box){
		"withholds": func(s *scene, _ *Box) { s.mirrors[0].show() },
		"freezes":   func(s *scene, _ *Box) { s.mirrors[0].become(frozen) },
		"replays":   func(s *scene, c *Box) { s.mirrors[0].show(letterOf(c, time.Now().Add(-time.Hour), "old")) },
		"alters an envelope": func(s *scene, c *Box) {
			it := letterOf(c, time.Now().Add(time.Hour), "false")
			it.Envelope.Signature[0]++
			s.mirrors[0].show(it)
		},
		"makes up an operator": func(s *scene, _ *Box) {
			s.mirrors[0].show(letterOf(s.open(Commander, trusttest.Key("stranger")), time.Now(), "false"))
		},
		"shows a thief's letter from the future": func(s *scene, _ *Box) {
			s.mirrors[0].show(letterOf(s.open(Commander, operator), time.Now().Add(time.Hour), "false"))
		},
		"alters bodies":    func(s *scene, _ *Box) { s.mirrors[0].become(atBodies(falseBody)) },
		"withholds bodies": func(s *scene, _ *Box) { s.mirrors[0].become(atBodies(frozen)) },
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			inScene(t, func(s *scene) {
				commander := s.open(Commander, operator)
				lie(s, commander)
				for _, m := range s.mirrors[1:] { // The liar is the first to answer.
					m.become(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
						time.Sleep(time.Millisecond)
						honest.ServeHTTP(w, r)
					})
				}
				s.post(commander, long)
				start := time.Now()
				s.expect(long)
				if took := time.Since(start); took > 3*time.Second {
					s.t.Errorf("reading took %s", took)
				}
			})
		})
	}
}

func falseBody(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	_, _ = w.Write(bytes.ToUpper([]byte(long)))
}

func atBodies(lie func(http.ResponseWriter, *http.Request, http.Handler)) func(http.ResponseWriter, *http.Request, http.Handler) {
	return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if strings.HasPrefix(r.URL.Path, bodiesPath) {
			lie(w, r, honest)
		} else {
			honest.ServeHTTP(w, r)
		}
	}
}

func TestAReaderNeverGoesBackToAnOlderLetter(t *testing.T) {
	inScene(t, func(s *scene) {
		earlierRun, commander := s.open(Commander, operator), s.open(Commander, operator)
		olds := []item{letterOf(commander, time.Now(), "old"), letterOf(earlierRun, time.Now(), "older")}
		time.Sleep(time.Second)
		s.post(commander, "new")
		views := s.open(Trustee, s.trustee(0)).Watch(s.t.Context())
		s.await(views, "new")
		s.mirrors[1].become(down)
		s.mirrors[2].become(down)
		for _, old := range olds {
			s.mirrors[0].show(old)
			time.Sleep(time.Minute)
			if v := <-views; bodiesOf(v) != "new" || v.Answered != 1 {
				s.t.Errorf("read %q from %d mirrors", bodiesOf(v), v.Answered)
			}
		}
	})
}

func TestALetterFromTheFutureDoesNotLockItsSlot(t *testing.T) {
	inScene(t, func(s *scene) {
		thief, commander := s.open(Commander, operator), s.open(Commander, operator)
		thief.lastSent = time.Now().AddDate(100, 0, 0).UnixNano()
		views := commander.Watch(s.t.Context())
		s.post(thief, "false")
		s.await(views, "false")
		s.post(commander, "true")
		s.await(views, "true")
		if v, err := commander.Read(s.t.Context()); err != nil || !v.Letters[0].Mine || s.expect("true").Letters[0].Mine {
			s.t.Errorf("%+v, %v", v, err)
		}
	})
}

func TestAReaderDatesALetterThatItSeesArriveByItsOwnClock(t *testing.T) {
	inScene(t, func(s *scene) {
		sender := s.open(Commander, operator)
		sender.lastSent = time.Now().AddDate(1, 0, 0).UnixNano()
		s.post(sender, "old")
		views := sender.Watch(s.t.Context())
		if first := (<-views).Letters; len(first) > 0 && !first[0].Arrived.IsZero() {
			s.t.Error("a letter that was there at the first look has just arrived")
		}
		time.Sleep(time.Hour)
		s.post(sender, "new")
		for v := range views {
			if bodiesOf(v) == "new" {
				if age := time.Since(v.Letters[0].Arrived); age < 0 || age > time.Minute {
					s.t.Errorf("it arrived %v ago", age)
				}
				return
			}
		}
	})
}

func TestAFloodDelaysNoOtherSlotAndSparesTheReadersLink(t *testing.T) {
	testenv.Slow(t)
	inScene(t, func(s *scene) {
		const lasts = 10 * time.Minute
		flooding, stop := context.WithTimeout(s.t.Context(), lasts)
		defer stop()
		hostile, body := s.open(Commander, s.trustee(1)), make([]byte, 1<<20)
		go func() {
			for ; flooding.Err() == nil; time.Sleep(4 * time.Second) {
				body[0]++
				_ = hostile.Post(flooding, body) // Many are refused.
			}
		}()
		views := s.open(Trustee, s.trustee(0)).Watch(s.t.Context())
		time.Sleep(lasts - time.Minute)
		s.post(s.open(Trustee, s.trustee(2)), "ready")
		time.Sleep(time.Second)
		if v := <-views; !strings.HasSuffix(bodiesOf(v), "ready") {
			s.t.Error("a colleague's note was held up")
		}
		time.Sleep(2 * time.Minute)
		sent := s.mirrors[0].sent.Load() + s.mirrors[1].sent.Load() + s.mirrors[2].sent.Load()
		if most := int64(4*MaxBody + 12*60*readRate); sent > most {
			s.t.Errorf("the reader was sent %d bytes, and the most is %d", sent, most)
		}
	})
}

func TestLettersOutlastARestartAndReachAMirrorThatWasDown(t *testing.T) {
	inScene(t, func(s *scene) {
		s.mirrors[2].become(down)
		s.post(s.open(Commander, operator), "fence")
		s.must(os.WriteFile(filepath.Join(s.mirrors[0].dir, "damaged"), []byte("{"), 0o600))
		s.mirrors[0].restart()
		s.mirrors[1].become(down)
		s.mirrors[2].restart()
		time.Sleep(time.Minute)
		s.expect("fence")
	})
}

func TestPostSaysWhyTooFewMirrorsTookALetter(t *testing.T) {
	inScene(t, func(s *scene) {
		s.mirrors[0].become(down)
		s.mirrors[1].become(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) })
		b := s.open(Trustee, s.trustee(0))
		if err := b.Post(s.t.Context(), nil); !errors.Is(err, ErrNoMailbox) || !strings.Contains(err.Error(), "mirror-0: status 502") {
			s.t.Error(err)
		}
		if err := b.Post(s.t.Context(), make([]byte, MaxNote+1)); !errors.Is(err, ErrTooLarge) {
			s.t.Error(err)
		}
	})
}

func TestAPassAndItsLettersEndWithTheEpoch(t *testing.T) {
	inScene(t, func(s *scene) {
		old := s.open(Trustee, s.trustee(0))
		s.post(old, "signed")
		views := old.Watch(s.t.Context())
		s.await(views, "signed")
		chain := s.chain.Load()
		s.chain.Store(trusttest.Extend(s.t, chain, trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: 1, Root: checkpoint.Hash{1}})))
		for _, m := range s.mirrors {
			m.keeper.FollowEpoch()
		}
		synctest.Wait()
		if v, err := <-views, old.Post(s.t.Context(), nil); v.Closed != 3 || !errors.Is(err, ErrClosed) {
			s.t.Errorf("%+v, %v", v, err)
		}
		s.mirrors[0].show(letterOf(old, time.Now(), "signed"))
		s.expect("")
	})
}

func FuzzParsePass(f *testing.F) {
	pass := Pass{Epoch: "registry.example/1/00", Role: Trustee, From: operator.Public(), Deputy: operator.Public()}
	f.Add(pass.Text())
	if err := pass.Sign(operator); err != nil {
		f.Fatal(err)
	}
	saved := "\ufeff" + strings.ReplaceAll(string(pass.Text()), "\n", "\r\n")
	if read, err := ParsePass([]byte(saved)); err != nil || read != pass || !read.Signed() {
		f.Fatalf("a pass saved on Windows gave %+v, %v", read, err)
	}
	f.Add([]byte(saved))
	f.Fuzz(func(t *testing.T, file []byte) {
		if p, err := ParsePass(file); err == nil {
			if again, err := ParsePass(p.Text()); err != nil || again != p {
				t.Errorf("%+v was read back as %+v, %v", p, again, err)
			}
		}
	})
}

func FuzzParseListing(f *testing.F) {
	pass := Pass{Epoch: "registry.example/1/00", Role: Commander, From: operator.Public(), Deputy: operator.Public()}
	signErr := pass.Sign(operator)
	sound := item{seal(pass, operator, 1, []byte("fence")), []byte("fence")}
	text, err := json.Marshal(listing{Token: "1", Items: []item{sound}})
	if err = errors.Join(signErr, err); err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	f.Fuzz(func(t *testing.T, reply []byte) {
		l, _ := parseListing(reply)
		for _, it := range l.Items {
			if it.Envelope.isSound(pass.Epoch) && it.Envelope != sound.Envelope {
				t.Errorf("an envelope that nobody signed is sound: %+v", it.Envelope)
			}
		}
	})
}

func TestTheLetterAndPassOfRelease0170AreRead(t *testing.T) {
	inScene(t, func(s *scene) {
		for _, m := range s.mirrors {
			s.must(os.CopyFS(m.dir, os.DirFS("testdata/v0.17.0/mailbox")))
			m.restart()
		}
		s.expect("fence")
		file, err := os.ReadFile("testdata/v0.17.0/pass")
		s.must(err)
		if pass, err := ParsePass(file); err != nil || !pass.Signed() {
			s.t.Errorf("%+v, %v", pass, err)
		}
	})
}
