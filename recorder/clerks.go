package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// With -clerks, members use the commands beside the load: record sync, edits, contacts, orders, evidence, and sales that
// race a colleague's assignment or route. Commands are killed and run again. Their two holders are outside the model.

// An errand is a command whose change has a text that no other has.
type errand struct {
	Mark, Out string
	Status    int
}

type clerk struct {
	*load
	ctx  context.Context
	name string
}

func (l *load) setUpClerks() {
	lib := l.first()
	save := func(op entry.Op, keys ...*sig.PrivateKey) entry.ID {
		r, err := lib.Do(context.Background(), op, append(keys, l.key(lib, pool)))
		must(err)
		add(l.record, &l.Padding, r.Index)
		c, _ := entry.ParseChange(r.Entry)
		return c.ID()
	}
	keys := []*sig.PrivateKey{l.c.newKey("clerk"), l.c.newKey("colleague")}
	for _, handle := range []string{"CLERKS", "BUYERS"} {
		l.Outsiders = append(l.Outsiders, save(&entry.Enrol{
			Fields: entry.NewFields(map[string]string{entry.FieldHandle: handle}), LastResort: true,
			Setup: entry.Setup{Contacts: []entry.Contact{{Key: keys[0].Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
		}, keys[0]))
	}
	save(&entry.AddContact{Holder: l.Outsiders[0], Contact: entry.Contact{Key: keys[1].Public(), Roles: entry.RoleEdit}}, keys[0])
	for i, text := range []string{"100.68.0.0/14", "100.67.0.0/24"} {
		r, err := number.Parse(text)
		must(err)
		save(&entry.AddNumbers{Range: r})
		save(&entry.Transfer{To: l.Outsiders[i], Range: r}, keys[0])
	}
}

// once runs a command, at times through one replica only, with little patience, or to be killed.
func (k *clerk) once(rough bool, args ...string) *job {
	for k.still.Load() && k.ctx.Err() == nil {
		wait(.1)
	}
	limit, all := 40*time.Second, append(slices.Clone(args), "--json", "--memory", k.c.path("memory", k.name))
	if rough && rand.IntN(4) == 0 {
		limit = time.Duration(10+skewed(900)) * time.Millisecond
	}
	if rough && rand.IntN(3) == 0 {
		all = append(all, "--replica", pick(k.c.replicas).url(), "--timeout", "2s")
	}
	kind := "clerk " + args[0]
	if args[0] != "lookup" && args[0] != "transfer" {
		kind += " " + args[1]
	}
	return k.job(kind, k.name+" "+strings.Join(args, " "), limit, all...)
}

// settle runs a command again while its outcome is open.
func (k *clerk) settle(args ...string) (j *job) {
	for try, open := 0, false; ; try++ {
		j = new(*k.once(try < 2, args...))
		if j.Status < 0 && strings.Contains(strings.ReplaceAll(j.Out, " ", ""), `"outcome":"saved"`) && args[1] != "submit" {
			j.Status = 0
		}
		if open && j.Status == 1 {
			j.Status = 3
		}
		if open = j.Status < 0 || j.Status == 3; !open || try == 5 {
			return j
		}
	}
}

func (j *job) parse(into any) bool {
	at := strings.Index("\n"+j.Out, "\n{")
	return at >= 0 && json.NewDecoder(strings.NewReader(j.Out[at:])).Decode(into) == nil
}

func (k *clerk) errand(mark string, args ...string) *job {
	j := k.settle(args...)
	add(k.record, &k.Errands, &errand{mark, tail(j.Out, 500), j.Status})
	return j
}

func (k *clerk) newMark() string { return fmt.Sprintf("ERRAND-%d-X", k.marks.Add(1)) }

func (k *clerk) names(within string) (map[string]string, bool) {
	var got struct {
		Answer struct {
			Records []struct {
				Range  string
				Fields map[string]string
			}
		}
	}
	if j := k.once(false, "lookup", "inside:"+within, "--all"); j.Status != 0 || !j.parse(&got) {
		return nil, false
	}
	found := map[string]string{}
	for _, r := range got.Answer.Records {
		found[r.Range] = r.Fields["netname"]
	}
	return found, true
}

// syncs demands that the registry matches the last file, from that run's success until the next run.
func (k *clerk) syncs() {
	ranges := strings.Fields("0/25 0/26 0/27 32/27 64/26 128/25 128/26 192/28")
	for want := map[string]string{}; k.ctx.Err() == nil; {
		for range 1 + rand.IntN(3) {
			if r := "100.67.0." + pick(ranges); rand.IntN(3) == 0 && len(want) > 1 {
				delete(want, r)
			} else {
				want[r] = pick([]string{"AA", "BB"})
			}
		}
		text := "range,netname\n"
		for r, name := range want {
			text += r + "," + name + "\n"
		}
		must(os.WriteFile(k.c.path("rows.csv"), []byte(text), 0o644))
		j := k.once(true, "record", "sync", "BUYERS", "rows.csv", "--prune", "--key", k.c.keyFile("clerk"))
		for i := 0; i < 2 && j.Status == 0; i++ {
			waitAbout(0, float64(i))
			if got, ok := k.names("100.67.0.0/24"); ok && !maps.Equal(got, want) {
				k.found("M26 M18", "sync-undone", "the run that ended at %s wanted %v, and there is %v", clock(j.End), want, got)
			}
		}
		waitAbout(0, .3)
	}
}

// edits has the holder, or the trustees in its place, write one record, and attaches evidence.
func (k *clerk) edits() {
	const block = "100.68.0.0/24"
	me, may := []string{"--key", k.c.keyFile("clerk")}, []string{""}
	for ; k.ctx.Err() == nil; waitAbout(0, 1) {
		mark, keys := k.newMark(), me
		if rand.IntN(4) == 0 {
			keys = []string{"--key", k.c.keyFile("trustee0"), "--key", k.c.keyFile("trustee1"), "--key", k.c.keyFile("trustee2")}
		}
		how := pick([][]string{{"create"}, {"create", "--replace"}, {"create", "--replace"}, {"edit"}, {"edit"}})
		switch j := k.errand(mark, slices.Concat([]string{"record"}, how, []string{block, "netname=" + mark}, keys)...); j.Status {
		case 0:
			if slices.Equal(how, []string{"create"}) && !slices.Contains(may, "") {
				k.found("M18", "create-replaces", "%s took the place of one of %q, without --replace", mark, may)
			}
			may = []string{mark}
		case 1, 2:
		default:
			may = append(may, mark)
		}
		if got, ok := k.names("100.68.0.0/23"); ok && !slices.Contains(may, got[block]) {
			k.found("M18 U8", "edit-undone", "%s is %q, and not one of %q", block, got[block], may)
		}
		if rand.IntN(3) > 0 {
			continue
		}
		var saved struct{ Index uint64 }
		must(os.WriteFile(k.c.path("paper"), []byte(mark), 0o644))
		if j := k.settle(append([]string{"document", "add", fmt.Sprintf("100.68.1.%d/32", rand.IntN(256)), "paper"}, me...)...); j.Status == 0 && j.parse(&saved) {
			os.Remove(k.c.path("got"))
			j = k.once(false, append([]string{"document", "get", fmt.Sprint(saved.Index), "--out", "got"}, me...)...)
			if got, _ := os.ReadFile(k.c.path("got")); j.Status == 0 && string(got) != mark {
				k.found("M19 C4", "wrong-document", "entry %d has %q, not %q", saved.Index, got, mark)
			}
		}
	}
}

// withdraw withdraws a sale. A bundle's withdrawal is another bundle, which has to be submitted.
func (k *clerk) withdraw(file string, bundle bool) *job {
	args := []string{"change", "withdraw", file, "--key", k.c.keyFile("clerk")}
	if !bundle {
		return k.settle(args...)
	}
	if j := k.once(false, append(args, "--holder", "CLERKS", "--out", file+".withdrawal")...); j.Status != 0 {
		return j
	}
	return k.settle("change", "submit", file+".withdrawal")
}

// firstIndex is the entry of a command's change, or of its bundle's first, or 0.
func (j *job) firstIndex() uint64 {
	var saved struct {
		Index   uint64
		Changes []struct{ Index uint64 }
	}
	if j.parse(&saved); len(saved.Changes) > 0 {
		return saved.Changes[0].Index
	}
	return saved.Index
}

// sales demands that no sale is saved after an assignment or route that its drafter did not see, or after its withdrawal.
func (k *clerk) sales() {
	colleague := &clerk{k.load, k.ctx, "colleague"}
	for n := 4; k.ctx.Err() == nil && n < 1020; n += 4 {
		waitAbout(0, 1)
		block := func(i int) string { return fmt.Sprintf("100.%d.%d.0/24", 68+(n+i)/256, (n+i)%256) }
		file := fmt.Sprint("sale", n)
		args := slices.Concat([]string{"transfer", block(0)}, pick([][]string{nil, {block(2)}}), pick([][]string{nil, {"--drop-assignments"}}))
		if k.once(false, append(args, "--from", "CLERKS", "--to", "BUYERS", "--key", k.c.keyFile("clerk"), "--key", k.c.keyFile(fmt.Sprint("registrar", k.c.registrar)), "--out", file)...).Status != 0 {
			n -= 4
			continue
		}
		var rival *job
		var both sync.WaitGroup
		both.Go(func() {
			waitAbout(0, .05)
			switch mark, key := k.newMark(), k.c.keyFile("colleague"); rand.IntN(3) {
			case 0:
				rival = colleague.errand(mark, "record", "create", block(0), "netname="+mark, "--key", key)
			case 1:
				rival = colleague.settle("route", "add", block(0), "AS64500", "--key", key)
			default:
				rival = colleague.withdraw(file, slices.Contains(args, block(2)))
			}
		})
		waitAbout(0, pick([]float64{.05, .05, 1})) // a bundle's withdrawal takes two commands
		sale := k.settle("change", "submit", file)
		both.Wait()
		sold, wrote := sale.firstIndex(), rival.firstIndex()
		if rival.Status == 0 && wrote > 0 && wrote < sold {
			k.found("M24 U11", "sale-passes-a-later-write", "%s: entry %d, and then the sale in %d: %s", block(0), wrote, sold, tail(rival.Out, 400))
		}
		var now struct{ Holder string }
		if j := k.once(false, "lookup", block(0)); j.Status == 0 && j.parse(&now) && (sale.Status == 0 && now.Holder != "BUYERS" || (sale.Status == 1 || sale.Status == 2) && sold == 0 && now.Holder != "CLERKS") {
			k.found("M18 M22 C7", "wrong-outcome-of-a-sale", "%s is with %s after status %d: %s", block(0), now.Holder, sale.Status, tail(sale.Out, 600))
		}
	}
}

func (l *load) runClerks(ctx context.Context, all *sync.WaitGroup) {
	all.Go((&clerk{l, ctx, "syncs"}).syncs)
	all.Go((&clerk{l, ctx, "edits"}).edits)
	all.Go((&clerk{l, ctx, "sales"}).sales)
}

func (c *checker) isOutsiders(e []byte) bool {
	return slices.ContainsFunc(c.Outsiders, func(id entry.HolderID) bool { return bytes.Contains(e, id[:]) })
}

func (c *checker) checkErrands() {
	log := bytes.Join(slices.DeleteFunc(slices.Clone(c.Log), func(e []byte) bool { return !c.isOutsiders(e) }), nil)
	for _, e := range c.Errands {
		if n := bytes.Count(log, []byte(e.Mark)); n > 1 || n == 0 && e.Status == 0 || n > 0 && (e.Status == 1 || e.Status == 2) {
			c.violate("M18 M19 C7", "command-logged-wrongly", "%s ended with %d, and is logged %d times: %s", e.Mark, e.Status, n, e.Out)
		}
	}
}

func init() {
	// The replay runs on three workers, which are killed and frozen, after an audit there that the load has overtaken.
	episodes["workers-recovery"] = func(l *load, c *cluster) {
		e := l.newRecovery(true)
		auditor := fmt.Sprint("auditor", c.logKey)
		public, flags := c.newKey(auditor).Public().String(), []string{"--auditor-key", c.keyFile(auditor)}
		ctx, stop := context.WithCancel(context.Background())
		var all sync.WaitGroup
		for i := range 3 {
			name, at := fmt.Sprint("worker", c.logKey, "-", i), c.address()
			flags = append(flags, "--worker", fmt.Sprint(c.newKey(name).Public(), "@", at))
			must(os.MkdirAll(c.path(name), 0o755))
			all.Go(func() {
				for ctx.Err() == nil {
					cmd := exec.Command("cadastre", "worker", "--key", c.keyFile(name), "--listen", at, "--auditor", public, "--dir", c.path(name), "--memory", "256")
					cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
					must(startChild(cmd))
					if waitAbout(1, 6); rand.IntN(2) == 0 {
						_ = cmd.Process.Signal(syscall.SIGSTOP)
						waitAbout(0, 2)
						_ = cmd.Process.Signal(syscall.SIGCONT)
						waitAbout(0, 2)
					}
					_ = cmd.Process.Kill()
					_ = cmd.Wait()
				}
			})
		}
		wait(.5)
		l.job("audit on workers", "", 20*time.Second, append([]string{"audit", "--dir", e.dir, "--document-key", c.keyFile("trustee4")}, flags...)...)
		e.args = append(e.args, flags...)
		l.stormy(func() { e.run(time.Duration(rand.IntN(8000)+200)*time.Millisecond, c.trusteeFlags()...) })
		l.stuck = !e.finish()
		if stop(); !l.stuck {
			e.serve()
		}
		all.Wait()
	}
	// A member disputes its own key, and the ruling is drafted from that, all in a storm.
	episodes["disputed-recovery"] = func(l *load, c *cluster) {
		e, name := l.newRecovery(false), fmt.Sprint("disputed", now())
		h := 1 + rand.IntN(busyHolders)
		key, from := l.keys[h].Load(), l.size.Load()
		must(sig.WriteKeyFile(c.keyFile(name), key))
		wait(3)
		steps := [][]string{
			{"audit", "--trust", c.trust, "--dir", e.dir},
			{"dispute", fmt.Sprint("H", h), "--trust", c.trust, "--key", c.keyFile(name), "--stolen", fmt.Sprint(key.Public(), "@", from), "--out", e.dir + ".dispute"},
			{"rule", "--dir", e.dir, "--ruling", e.dir + ".ruling", "--accept", e.dir + ".dispute", e.dir + ".dispute"},
		}
		l.stormy(func() {
			for _, args := range steps {
				c.commandFor(time.Duration(50+skewed(8000))*time.Millisecond, args...)
			}
		})
		l.settled("a dispute")
		for _, args := range steps {
			rc, out := c.command(args...)
			say("  %s: %d %s", args[0], rc, tail(out, 200))
		}
		if text, err := os.ReadFile(e.dir + ".ruling"); err == nil {
			say("  %s", tail(string(text), 300))
			e.args = append(e.args, "--ruling", e.dir+".ruling")
		}
		if l.stuck = !e.finish(); !l.stuck {
			e.serve()
		}
	}
}
