"""lib-ops's cluster, with file systems of its own."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'lib-ops'))
from lib import *
def btrfs(c, n):
    path, image = c.p('data', n), c.p(n + '.img'); os.makedirs(path)
    with open(image, 'wb') as f: f.truncate(160 << 20)
    need(shutil.which('mkfs.btrfs') and subprocess.run(['mkfs.btrfs', '-q', image], capture_output=True).returncode == 0, 'this needs mkfs.btrfs')
    need(subprocess.run(['mount', '-o', 'loop', image, path]).returncode == 0, 'this needs the right to mount'); c.mounts.append(path)
def fill_btrfs(c, n, spare, hole=0):
    """A hole is room that is set aside first, and given back at the end."""
    sync = lambda: subprocess.run(['sync', '-f', c.p('data', n)])
    write(c.p('data', n, 'hole'), os.urandom(hole)); sync()
    if hole: c.send([n], signal.SIGSTOP)
    for _ in range(2 if hole else 6): c.fill(c.p('data', n)); sync(); time.sleep(0 if hole else .3)
    c.fill(c.p('data', n), spare); os.remove(c.p('data', n, 'hole')); sync()
    if hole: c.send([n], signal.SIGCONT)
def left(c, secret): return [f'{n}/{f}' for n in c.R for f in holding(c.p('data', n), secret)]
def warnings(c, n): return sorted(set(re.findall('(?:WARN|ERROR)","msg":"([^"]{0,60})', c.logged(n))))
