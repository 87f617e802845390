// An ordinary Node server for probe.py. It notes each request's id in memory and in a file.
const http = require('http'), fs = require('fs'), net = require('net'), crypto = require('crypto');
const notes = [];
const note = id => { notes.push(id); fs.appendFileSync('/tmp/notes', id + '\n'); return notes.length; };
const onDisk = () => fs.existsSync('/tmp/notes') ? fs.readFileSync('/tmp/notes', 'utf8').split('\n').slice(0, -1) : [];

// Random bytes in memory and in a file, and a child that reads the file through a mapping when asked.
let ballast, mapper;
const sha = b => crypto.createHash('sha1').update(b).digest('hex');
const mapping = `import hashlib, mmap, sys
f = open('/tmp/ballast', 'r+b')
m = mmap.mmap(f.fileno(), 0)
while print('ready', flush=True) or sys.stdin.readline():
    print(hashlib.sha1(m).hexdigest(), end=' ')`;
const heard = () => new Promise(done => {
  let text = '';
  const hear = d => (text += d).endsWith('ready\n') && (mapper.stdout.off('data', hear), done(text.split(' ')[0]));
  mapper.stdout.on('data', hear).once('end', () => done('dead'));
});

const server = http.createServer(async (req, res) => {
  const url = new URL('http://guest' + req.url), q = name => url.searchParams.get(name), chunks = [];
  for await (const c of req) chunks.push(c);
  const body = Buffer.concat(chunks), n = note(req.headers['idempotency-key']), json = v => res.end(JSON.stringify(v));
  if (q('hold')) res.setHeader('Torpor-Keep-Awake', q('hold'));
  if (q('sleep')) await new Promise(done => setTimeout(done, +q('sleep')));
  switch (url.pathname) {
    case '/notes': return json({notes, file: onDisk()});
    case '/bytes': res.statusCode = +q('status') || 200; return res.end(Buffer.alloc(+q('n'), 'x'));
    case '/exit': return process.exit(1);
    case '/doom': {
      const at = Date.now() + +q('in');
      setInterval(() => Date.now() > at && process.exit(5), 20);
      return json(at);
    }
    case '/unframed':
      req.socket.write('HTTP/1.1 200 OK\r\n\r\nhalf');
      return setTimeout(() => q('die') ? process.exit(1) : req.socket.end(' and half'), 300);
    case '/fill':
      fs.writeFileSync('/tmp/ballast', ballast = crypto.randomBytes(q('mib') << 20));
      if (q('map')) { mapper = require('child_process').spawn('python3', ['-c', mapping]); await heard(); }
      return json(sha(ballast));
    case '/mapped': mapper.stdin.write('\n'); return json(await heard());
    case '/sum': return json([sha(ballast), sha(fs.readFileSync('/tmp/ballast'))]);
    case '/sse': {
      res.writeHead(200, {'Content-Type': 'text/event-stream'});
      let i = 0;
      const timer = setInterval(() => {
        res.write(`data: ${note('tick')} ${Date.now()}\n\n`);
        if (++i == q('n')) { clearInterval(timer); res.end(); }
      }, 50);
      return res.on('close', () => clearInterval(timer));
    }
    case '/dial': case '/beacon': {
      const s = net.connect(+q('port'), q('host')), end = v => res.writableEnded || json(v);
      s.on('error', e => end(e.code)).on('data', d => end(d.toString())).on('close', () => end('closed'));
      setTimeout(end, 5000, 'silence');
      s.write('hello\n');
      if (url.pathname == '/beacon') {
        const timer = setInterval(() => s.write(`${req.headers['torpor-epoch']} ${Date.now()}\n`), 50);
        s.on('close', () => clearInterval(timer));
      }
      return;
    }
  }
  const random = Buffer.alloc(16), fd = fs.openSync('/dev/urandom');
  fs.readSync(fd, random), fs.closeSync(fd);
  json({n, method: req.method, url: req.url, headers: req.headers, size: body.length, now: Date.now(), random: random.toString('hex')});
});

// A WebSocket that answers each short message with the count.
server.on('upgrade', (req, s) => {
  const accept = crypto.createHash('sha1').update(req.headers['sec-websocket-key'] + '258EAFA5-E914-47DA-95CA-C5AB0DC85B11').digest('base64');
  note(req.headers['idempotency-key']);
  s.write(`HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: ${accept}\r\n\r\n`);
  s.on('error', () => {}).on('end', () => s.end()).on('data', () => {
    const text = Buffer.from('' + note('ws'));
    s.write(Buffer.concat([Buffer.from([0x81, text.length]), text]));
  });
});
server.listen(8080);
