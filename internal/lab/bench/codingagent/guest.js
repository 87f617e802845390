// The guest of `torpor bench agents`: an HTTP server in front of the coding agent pi, which runs unmodified in its RPC mode.
// It knows nothing of Torpor, and so asks for no hold.
//
// POST /turns/ID?from=N starts that turn with the body as its prompt, unless it has been started already.
// The answer has the turn's events from the Nth on, as server-sent events in JSON. The type Event in turn.go describes them.
'use strict';
const { execSync, spawn } = require('child_process');
const fs = require('fs');
const http = require('http');

const PI = '/opt/agent/node_modules/@mariozechner/pi-coding-agent/dist/cli.js';
const PROJECT = '/root/project';

function startAgent() {
  const model = { id: 'scripted', contextWindow: 1000000 };
  const provider = { baseUrl: process.env.MODEL_URL, api: 'anthropic-messages', apiKey: 'MODEL_KEY', models: [model] };
  fs.mkdirSync('/root/.pi/agent', { recursive: true });
  fs.writeFileSync('/root/.pi/agent/models.json', JSON.stringify({ providers: { bench: provider } }));
  fs.mkdirSync(PROJECT);
  execSync('git init -q -b main && git config user.name bench && git config user.email bench@localhost', { cwd: PROJECT });

  const args = [PI, '--mode', 'rpc', '--offline', '--provider', 'bench', '--model', model.id];
  const child = spawn(process.execPath, args, { cwd: PROJECT, stdio: ['pipe', 'pipe', 'inherit'] });
  child.on('exit', () => process.exit(1));
  return child;
}

// This returns what a client is told of one of pi's events, or null.
function summarize(event) {
  switch (event.type) {
    case 'message_update':
      return event.assistantMessageEvent.type === 'text_delta' ? { kind: 'word', text: event.assistantMessageEvent.delta } : null;
    case 'message_end':
      return event.message.role === 'assistant' ? { kind: 'message', error: event.message.errorMessage } : null;
    case 'tool_execution_end':
      return { kind: 'tool', text: event.result.content.map((part) => part.text).join(''), error: event.isError ? 'failed' : undefined };
    case 'agent_end':
      // After an error, pi tries again by itself, and says so if it gives up.
      return event.messages.at(-1).stopReason === 'error' ? null : { kind: 'end' };
    case 'auto_retry_end':
      return event.success ? null : { kind: 'end', error: event.finalError };
    case 'response':
      return event.success ? null : { kind: 'end', error: event.error };
    default:
      return null;
  }
}

const agent = startAgent();
let turn = { id: null, frames: [], ended: true, followers: new Set() };

function publish(events) {
  const frames = events.map((event) => `data: ${JSON.stringify(event)}\n\n`);
  turn.frames.push(...frames);
  turn.ended ||= events.some((event) => event.kind === 'end');
  for (const follower of turn.followers) {
    follower.write(frames.join(''));
    if (turn.ended) follower.end();
  }
  if (turn.ended) turn.followers.clear();
}

let partialLine = '';
agent.stdout.setEncoding('utf8').on('data', (text) => {
  const lines = (partialLine + text).split('\n');
  partialLine = lines.pop();
  const events = lines.map((line) => summarize(JSON.parse(line))).filter(Boolean);
  if (events.length > 0) publish(events);
});

function follow(url, prompt, response) {
  if (url.pathname !== turn.id) {
    turn = { id: url.pathname, frames: [], ended: false, followers: new Set() };
    agent.stdin.write(`${JSON.stringify({ type: 'prompt', message: prompt })}\n`);
  }
  response.writeHead(200, { 'Content-Type': 'text/event-stream' }).flushHeaders();
  response.write(turn.frames.slice(Number(url.searchParams.get('from'))).join(''));
  if (turn.ended) {
    response.end();
    return;
  }
  const { followers } = turn;
  followers.add(response);
  response.on('close', () => followers.delete(response));
}

http.createServer((request, response) => {
  const body = [];
  request.on('data', (part) => body.push(part));
  request.on('end', () => follow(new URL(request.url, 'http://guest'), Buffer.concat(body).toString(), response));
}).listen(8080);
