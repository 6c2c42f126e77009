"""A round that the witnesses cosigned, and that only the replica and mirror0 hold when the fence falls."""
from lib import *
def proxy(url, real, refuse, alter=None):
    """Gives 404 if refuse(path), and passes other replies through alter(path, body)."""
    class H(http.server.BaseHTTPRequestHandler):
        def log_message(*a): pass
        def go(s):
            if s.headers.get('Transfer-Encoding'):
                body = b''
                while n := int(s.rfile.readline(), 16): body += s.rfile.read(n); s.rfile.readline()
                s.rfile.readline()
            else: body = s.rfile.read(int(s.headers.get('Content-Length') or 0))
            if refuse(s.path): return s.send_error(404)
            c = http.client.HTTPConnection(real[7:], timeout=30); c.request(s.command, s.path, body or None, {k: v for k, v in s.headers.items() if k not in ('Transfer-Encoding', 'Accept-Encoding')}); r = c.getresponse(); b = r.read()
            if alter and r.status == 200: b = alter(s.path, b)
            s.send_response(r.status); [s.send_header(k, v) for k, v in r.getheaders() if k not in ('Transfer-Encoding', 'Content-Length')]; s.send_header('Content-Length', len(b)); s.end_headers(); s.wfile.write(b)
        do_GET = do_POST = do_PUT = go
    class S(http.server.ThreadingHTTPServer):
        request_queue_size = 256
        def handle_error(*a): pass
    h, p = url[7:].split(':'); server = S((h, int(p)), H); threading.Thread(target=server.serve_forever, daemon=True).start()
    return server
def withhold(w, tile, alter=None):
    """Puts a proxy in front of mirror0 that gives 404 for one tile of entries, or passes each reply through alter(path, body). Returns a function that ends that."""
    real = w.url('real-mirror0'); w.kill('mirror0', sig=signal.SIGTERM); w.start('mirror0', wait=False, more=['--listen', real[7:]]); until(lambda: call(real, '/log/extent')[0] == 200, 30)
    server = proxy(w.url('mirror0'), real, lambda path: not alter and re.search(f'/tile/entries/{tile:03}', path), alter)
    def stop(restart=True): server.shutdown(); server.server_close(); w.kill('mirror0'); restart and w.start('mirror0')
    return stop
def open_round(w, holder, key, d, count=900, lying=True, aligned=True):
    """Returns the size before the round, the size after it, and a function that makes mirror0 honest again."""
    saved = w.size(); cs = [w.change(create(holder, f'10.0.{(w.seq >> 8) % 256}.{w.seq % 256}/32', netname='x'), saved, key) for i in range(count)]
    need(until(lambda: all(w.size(m) == saved for m in w.M), 60), 'mirrors lag')
    while aligned and (left := (254 - w.size()) % 256):      # so that the saved log ends with a tile
        at = w.size(); w.submit([w.change(set_fields(holder, note='y'), at, key) for _ in range(left - 1 if left > 1 else 100)])
    cs = [w.change(create(holder, f'10.0.{(w.seq >> 8) % 256}.{w.seq % 256}/32', netname='x'), w.size(), key) for i in range(count)] if aligned else cs
    w.do(set_fields(holder, note='x'), key); saved = w.size(); until(lambda: all(w.size(m) == saved for m in w.M), 5, .005); time.sleep(.05)    # just after a round, so that no idle one is under way
    for m in w.M[1:] + ([] if lying else w.M[:1]): w.procs[m].send_signal(signal.SIGSTOP)
    threading.Thread(target=w.submit, args=(cs,), daemon=True).start(); need(until(lambda: w.size() > saved, 10), 'no round'); time.sleep(2); end = w.size(); w.kill(*w.M[1:], *([] if lying else w.M[:1]))
    need(w.recover(d).rc == 3, 'no fence'); w.sign(f'{d}/fence', 0, 1, 2)
    # Run until the witnesses are fenced, so that the mirrors take no more when they return.
    p = w.begin('recover', '--dir', d, '--new-keys', f'keys-{w.epoch + 1}'); until(lambda: os.path.exists(f'{d}/answers'), 10, .002); w.kill(p.name)
    w.procs['replica0'].send_signal(signal.SIGSTOP); w.start(*[m for m in w.M if m not in w.procs], wait=False); time.sleep(3); stop = withhold(w, saved // 256) if lying else None; w.procs['replica0'].send_signal(signal.SIGCONT)
    say('saved', saved, 'round ends', end, 'mirrors', [w.size(m) for m in w.M]); need(end // 256 > saved // 256, 'the round is short')
    return saved, end, stop
