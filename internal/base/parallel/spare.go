package parallel

import (
	"os"
	"runtime"
	"sync"
)

// manyCores is the least on which spare processors are used. Their gain was measured on 32.
const manyCores = 16

var spare struct {
	sync.Mutex
	users, cores int
}

// WithSpare gives Go more processors than there are cores, until done is called, and returns how many it had. It is for work that fills
// every core beside many blocking calls to a disk. Each of those keeps its processor until the runtime notices, and a core
// stands idle meanwhile. A limit by GOMAXPROCS or a container is left alone, and none is added beyond most in all. See journal/first-write.md.
func WithSpare(most int) (cores int, done func()) {
	spare.Lock()
	defer spare.Unlock()
	if spare.users == 0 {
		if spare.cores = runtime.GOMAXPROCS(0); spare.cores < manyCores || spare.cores != runtime.NumCPU() || spare.cores >= most {
			return spare.cores, func() {}
		}
		runtime.GOMAXPROCS(min(most, spare.cores+spare.cores*3/8))
	}
	spare.users++
	return spare.cores, func() {
		spare.Lock()
		defer spare.Unlock()
		switch spare.users--; {
		case spare.users > 0:
		case os.Getenv("GOMAXPROCS") == "":
			runtime.SetDefaultGOMAXPROCS() // which follows a container's limit again
		default:
			runtime.GOMAXPROCS(spare.cores)
		}
	}
}
