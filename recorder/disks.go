package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// These are the faults of disks and system calls: loss of power, a disk that is really full,
// calls that fail or are slow, no file descriptors, and damage under a running node.

func sh(args ...string) {
	if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		giveUp("%v: %v %s", args, err, out)
	}
}

// diskOf names a node's file system under -power. The witnesses share one.
func diskOf(n *node) string {
	if n.role == "witness" {
		return "witnesses"
	}
	return n.name
}

func (c *cluster) mount(disk string) {
	image := c.path("data", disk+".img")
	if _, err := os.Stat(image); err != nil {
		sh("truncate", "-s", "1500M", image)
		sh("mkfs.ext4", "-q", "-m0", "-J", "size=8", "-E", "lazy_itable_init=1", image)
		must(os.MkdirAll(c.path("data", disk), 0o755))
	}
	sh("mount", "-o", "loop,noinit_itable,noauto_da_alloc,commit=60", image, c.path("data", disk))
}

// cutPower ends nodes, and all on their disks, and loses what they had not synced.
func (c *cluster) cutPower(nodes ...*node) {
	if !c.power {
		c.kill(nodes...)
		return
	}
	disks := map[string]bool{}
	for _, n := range nodes {
		disks[diskOf(n)] = true
	}
	nodes = slices.DeleteFunc(c.every(), func(n *node) bool { return !disks[diskOf(n)] })
	c.mounts.Lock()
	defer c.mounts.Unlock()
	for _, n := range nodes {
		n.spoiled = true
	}
	c.freeze(nodes...)
	for disk := range disks {
		dir, err := os.Open(c.path("data", disk))
		must(err)
		var own, parent syscall.Stat_t
		must(syscall.Fstat(int(dir.Fd()), &own))
		must(syscall.Stat(c.path("data"), &parent))
		if own.Dev == parent.Dev || own.Dev>>8&0xfff != 7 {
			giveUp("%s is not our loop device", disk)
		}
		noFlush := uint32(2)
		must(ioctl(dir, 0x8004587d, &noFlush)) // EXT4_IOC_SHUTDOWN
		dir.Close()
	}
	c.kill(nodes...)
	for disk := range disks {
		for try := 0; exec.Command("umount", c.path("data", disk)).Run() != nil; try++ {
			if wait(.2); try > 100 {
				giveUp("cannot unmount %s", disk)
			}
		}
		c.mount(disk)
	}
}

// crowd leaves a node's disk a few blocks, until the faults end.
func (c *cluster) crowd(n *node) {
	var s syscall.Statfs_t
	if dir := c.path("data", diskOf(n)); c.power && syscall.Statfs(dir, &s) == nil {
		n.spoiled = true
		file := filepath.Join(dir, fmt.Sprint("ballast", now()))
		_ = exec.Command("fallocate", "-l", fmt.Sprint(int64(s.Bavail)*s.Bsize-rand.Int64N(200_000)), file).Run()
		c.undo = append(c.undo, func() { os.Remove(file); _ = exec.Command("sync", dir).Run() }) // or a power cut brings it back
	}
}

// hang freezes file systems under -power, until the faults end.
func (c *cluster) hang(nodes ...*node) {
	for _, n := range nodes {
		disk := c.path("data", diskOf(n))
		sh("mountpoint", disk)
		c.undo = append(c.undo, func() { _ = exec.Command("fsfreeze", "-u", disk).Run() })
		sh("fsfreeze", "-f", disk)
	}
}

// sicken makes some of a running node's system calls fail, until the faults end.
func (c *cluster) sicken(n *node, how string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cmd == nil || n.frozen {
		return "none"
	}
	n.spoiled = true
	cmd, pid := n.cmd, fmt.Sprint(n.cmd.Process.Pid)
	if how == "nofile" {
		open, _ := os.ReadDir("/proc/" + pid + "/fd")
		_ = exec.Command("prlimit", "--pid", pid, fmt.Sprint("--nofile=", pick([]int{3, len(open), len(open) + 1}), ":")).Run()
		c.undo = append(c.undo, func() {
			var limit syscall.Rlimit
			if _ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); n.cmd == cmd {
				_ = exec.Command("prlimit", "--pid", pid, fmt.Sprint("--nofile=", limit.Max, ":")).Run()
			}
		})
		return how
	}
	calls, _, _ := strings.Cut(how, ":")
	if !strings.Contains(how, "delay") && !strings.Contains(how, "when") {
		how += fmt.Sprintf(":when=%d+%d", 1+rand.IntN(3), pick([]int{1, 2, 3, 7, 1000}))
	}
	tracer := exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-p", pid, "-e", "trace="+calls, "-e", "inject="+how)
	tracer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(startChild(tracer))
	c.undo = append(c.undo, func() { _ = tracer.Process.Signal(syscall.SIGTERM); _ = tracer.Wait() })
	return how
}

var sicknesses = []string{"nofile", "nofile", "nofile", "pread64:error=EIO", "pwrite64:error=ENOSPC", "pwrite64,ftruncate:error=EIO", "openat:error=ENFILE",
	"renameat,renameat2:error=ENOSPC", "unlinkat:error=EIO", "fsync,fdatasync:error=EIO", "fsync,fdatasync:delay_enter=700000", "fsync,fdatasync:delay_enter=4000000", "fsync,renameat,unlinkat:signal=KILL"}

func sickness() string {
	if s := os.Getenv("SICK"); s != "" {
		return s
	}
	return pick(sicknesses)
}

// rot flips one bit of a running node's archive, in place.
func (c *cluster) rot(n *node) string {
	var files []string
	for _, pattern := range []string{"log/*", "documents/*", "history/*", "state", "checkpoint", "quarantine*", "certificate*", "epochs/*"} {
		some, _ := filepath.Glob(filepath.Join(c.data(n), pattern))
		files = append(files, some...)
	}
	for _, path := range shuffled(files) {
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() || info.Size() == 0 || info.Sys().(*syscall.Stat_t).Nlink > 1 {
			continue
		}
		if f, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			defer f.Close()
			n.disk.Add(1)
			b, at := []byte{0}, rand.Int64N(info.Size())
			_, _ = f.ReadAt(b, at)
			b[0] ^= 1 << rand.IntN(8)
			_, _ = f.WriteAt(b, at)
			return fmt.Sprintf("%s at %d of %d", strings.TrimPrefix(path, c.path("data")), at, info.Size())
		}
	}
	return "nothing"
}

// mishap deals one fault of a disk or of replies.
func (l *load) mishap(kind string) {
	c := l.c
	some := slices.Concat(c.leaderFirst()[:rand.IntN(6)], shuffled(c.mirrors)[:skewed(4)], shuffled(c.witnesses)[:skewed(len(c.witnesses)+1)], shuffled(c.followers)[:skewed(len(c.followers)+1)])
	more := ""
	switch kind {
	case "power":
		if rand.IntN(2) == 0 {
			some = c.every()
		}
		c.mend()
		c.cutPower(some...)
		c.start(some...)
	case "crowd":
		for _, n := range some {
			c.crowd(n)
		}
	case "sick":
		how := sickness()
		for _, n := range some {
			more = c.sicken(n, how)
		}
	case "replies":
		more, some = c.spoilReplies(), nil
	}
	l.count(kind)
	say("  %s %v %s", kind, names(some), more)
}

// mend ends the mishaps.
func (c *cluster) mend() {
	for _, undo := range c.undo {
		undo()
	}
	c.undo = nil
}

func init() {
	for _, kind := range []string{"power", "crowd", "sick", "replies"} {
		spell := func(l *load) {
			for range 3 {
				l.mishap(kind)
				waitAbout(1, 4)
				l.c.heal()
				waitAbout(0, 2)
			}
		}
		episodes[kind] = func(l *load, c *cluster) { spell(l) }
		// The fault strikes while an epoch is opened.
		change := func(l *load, e *epochChange) {
			done := make(chan int)
			go func() { waitAbout(0, 1); done <- e.run(20e9, l.c.trusteeFlags()...) }()
			waitAbout(0, 1.5)
			l.mishap(kind)
			waitAbout(2, 5)
			l.c.heal()
			<-done
			if l.stuck = !e.finish(); !l.stuck && e.recovery {
				e.serve()
				spell(l)
			}
		}
		episodes[kind+"-upkeep"] = func(l *load, c *cluster) { change(l, l.newUpkeep()) }
		episodes[kind+"-recovery"] = func(l *load, c *cluster) { change(l, l.newRecovery(true)) }
		episodes[kind+"-hold"] = func(l *load, c *cluster) {
			l.holding(func(do func()) { do() }, func() { spell(l) }, func() { l.mishap(kind); wait(2) })
		}
		// The fault strikes while a chunk is sealed.
		scripted[kind+"-chunk"] = func(l *load, c *cluster) {
			l.pad((l.size.Load()/65536+1)*65536 - 16000)
			l.fillTo((l.size.Load()/65536+1)*65536 - 800)
			batch := l.edits(1000, 0)
			go func() { waitAbout(0, .6); l.sendMany(l.anyRaw(), pick(c.replicas), batch, false) }()
			waitAbout(0, 1)
			spell(l)
		}
	}
	scripted["hang"] = func(l *load, c *cluster) {
		some := slices.Concat(c.leaderFirst()[:1+rand.IntN(2)], shuffled(c.mirrors)[:rand.IntN(2)], c.followers[min(1, len(c.followers)):])
		say("  hang %v", names(some))
		c.hang(some...)
		l.during("hung disks", writesGoOn, 10)
		l.during("hung disks, 10 s on", quickWrites, 8)
		if rand.IntN(2) == 0 {
			l.stuck = !l.newUpkeep().finish()
		}
	}
	scripted["rot"] = func(l *load, c *cluster) {
		some := slices.Concat(c.replicas[:2], c.mirrors[:1], c.followers)
		for range 12 {
			say("  rot %s", c.rot(pick(some)))
			wait(.7)
		}
	}
}
