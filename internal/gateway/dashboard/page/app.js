// This file signs the user in, and keeps the page fresh.

import { $, actorHash, duration, plural } from "./dom.js";
import { showCluster } from "./cluster.js";
import { showActor, showFound, showNote } from "./actor.js";
import { showOutput } from "./details.js";

// These times are in milliseconds.
const timeout = 5000;
const signInTimeout = 120_000;
const staleAfter = 3000;
const actorEvery = 1000;
const listEvery = 5000;
const outputEvery = 3000;
// listed is how many actors a search shows.
const listed = 15;
const outputLines = 100;
const noOutput = "Its main program has written nothing. " +
  "A command’s output goes to whoever ran it, and “torpor actor output” shows that of a detached one.";

// Guests' answers share this origin, so the token is in no cookie and no storage: only here.
let token = "";
// answeredAt is when the latest answer was made, and pace is how often one is due.
let answeredAt = 0;
let pace = actorEvery;
// failure says why the last call had no answer.
let failure = "";
// limited is set for a token that may see only its own actors.
let limited = false;
// problems counts the processes that are down or full.
let problems = 0;
// outage is set while the registry or the store has too few processes to serve.
let outage = false;
// afters has the id after which each page of the search begins, up to the one in view and but for the first. next is that of the next.
let afters = [];
let next = "";

class Refusal extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

const get = async (path, bearer) => (await call(path, bearer)).json();

async function call(path, bearer = token) {
  const response = await fetch("../v1/" + path, {
    headers: { Authorization: "Bearer " + bearer, "Torpor-Wait": "3s", "X-Requested-With": "torpor-dashboard" },
    credentials: "omit", cache: "no-store", redirect: "error", signal: AbortSignal.timeout(token ? timeout : signInTimeout),
  });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({}));
  if (response.status === 401 && token) signOut("The token has expired, or has been revoked.");
  throw new Refusal(response.status, problem.detail ?? `The router answered ${response.status}.`);
}

// explain leaves out the chain of errors that a refusal has in brackets.
const explain = (err) => (err instanceof Refusal ? err.message.replace(/ \(.*\):/s, ":") : "The router does not answer.");

// signOut drops the token, and all that it has shown. The next page says why.
function signOut(why) {
  token = "";
  history.replaceState({ why }, "");
  location.reload();
}

// repeat runs step, which returns how long to wait, while the page is in view. It returns a function that runs it now.
// An earlier run may still be waiting for its answer then, and must check current() before it shows that.
function repeat(step) {
  let timer;
  let runs = 0;
  async function run() {
    const mine = ++runs;
    const current = () => mine === runs;
    clearTimeout(timer);
    if (!token || document.hidden) return;
    const wait = await step(current);
    if (current()) timer = setTimeout(run, wait);
  }
  document.addEventListener("visibilitychange", run);
  return run;
}

// noteAnswer records an answer that the router made age milliseconds ago.
function noteAnswer(age = 0) {
  answeredAt = performance.now() - age;
  failure = "";
  showStatus();
}

function showStatus() {
  const age = performance.now() - answeredAt;
  const state = failure ? "Unreachable" : age > 2 * pace + staleAfter ? "Stale" : "Live";
  const trouble = (outage ? "Outage · " : "") + plural(problems, "problem");
  $("#status").textContent = state === "Live" && problems > 0 ? trouble : state;
  $("#app").classList.toggle("troubled", problems > 0);
  $("#app").dataset.state = state.toLowerCase();
  $("#banner").hidden = state === "Live";
  const cause = failure || "Waiting for the router.";
  $("#banner").textContent = `${cause} What you see is ${duration(age / 1000)} old. Any other router shows the same cluster.`;
}

const watchCluster = repeat(async (current) => {
  if (limited) return listEvery;
  try {
    const overview = await get("overview");
    if (current()) {
      pace = overview.every_ms;
      problems = overview.problems.length;
      outage = Boolean(overview.outage);
      showCluster(overview);
      noteAnswer(overview.age_ms);
    }
  } catch (err) {
    failure = explain(err);
  }
  return pace;
});

const typed = () => $("#prefix").value.trim().toLowerCase();
const chosen = () => location.hash.match(/^#\/actors\/([a-z0-9-]+)$/)?.[1];

const search = (prefix, after) => get("actors?" + new URLSearchParams({ limit: listed, prefix, ...(after && { after }) }));

function pageOn() {
  if (next !== "" && next !== afters.at(-1)) afters.push(next);
  watchActor();
}

function pageBack() {
  afters.pop();
  watchActor();
}

const watchActor = repeat(async (current) => {
  const id = chosen();
  const prefix = typed();
  try {
    if (id) {
      const timeline = await get(`actors/${id}/timeline`);
      if (current()) showActor(timeline);
    } else {
      const page = await search(prefix, afters.at(-1));
      if (current()) {
        next = page.next;
        showFound(prefix, page.actors, { Previous: afters.length > 0 && pageBack, Next: next !== "" && pageOn });
      }
    }
    if (limited) noteAnswer();
  } catch (err) {
    const reasons = { 403: "This token may not see that.", 404: `There is no actor “${id}”.` };
    if (current()) showNote(id, reasons[err.status] ?? explain(err), !reasons[err.status]);
    if (limited && reasons[err.status]) noteAnswer();
    else if (limited) failure = explain(err);
  }
  return id ? actorEvery : listEvery;
});

const watchOutput = repeat(async (current) => {
  const id = chosen();
  if (!id) return outputEvery;
  try {
    const text = await (await call(`actors/${id}/logs?tail=${outputLines}`)).text();
    if (current()) showOutput(text, noOutput);
  } catch (err) {
    const reasons = { 403: "This token may not read it.", 404: "" };
    if (current()) showOutput("", reasons[err.status] ?? explain(err));
  }
  return outputEvery;
});

// switchOutput is called when another actor is chosen, or none.
function switchOutput() {
  showOutput("", "");
  watchOutput();
}

$("#sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const offered = $("#token").value.trim();
  const button = $("#sign-in button");
  $("#refusal").textContent = "";
  try {
    button.disabled = true;
    button.textContent = "Signing in…";
    if (!/^[!-~]+$/.test(offered)) throw new Refusal(401); // Such a token cannot even be put in a header.
    await get("overview", offered);
  } catch (err) {
    limited = err.status === 403;
    if (!limited) {
      $("#refusal").textContent = err.status === 401 ? "That token is wrong, has expired or has been revoked." : explain(err);
      return $("#token").select();
    }
  } finally {
    button.disabled = false;
    button.textContent = "Sign in";
  }
  token = offered;
  $("#token").value = "";
  if (limited) pace = listEvery;
  $("#sign-in").hidden = true;
  $("#app").hidden = false;
  $("#app").classList.toggle("limited", limited);
  $("#limited").hidden = !limited;
  $("#router").textContent = location.host;
  noteAnswer();
  setInterval(showStatus, 1000);
  watchCluster();
  watchActor();
  watchOutput();
});

let typing;
$("#prefix").addEventListener("input", () => {
  if (chosen()) history.pushState(null, "", "#/");
  afters = [];
  switchOutput();
  clearTimeout(typing);
  typing = setTimeout(watchActor, 120);
});
// Enter opens the actor of that id, or the only one whose id begins so. If several do, their list stays.
$("#find").addEventListener("submit", async (event) => {
  event.preventDefault();
  const prefix = typed();
  if (!prefix) return;
  const { actors } = await search(prefix).catch(() => ({ actors: [] }));
  if (prefix === typed() && (actors.length <= 1 || actors[0].id === prefix)) location.hash = actorHash(actors[0]?.id ?? prefix);
});
addEventListener("hashchange", () => {
  $("aside").scrollIntoView({ block: "nearest" });
  watchActor();
  switchOutput();
});
$("#sign-out").addEventListener("click", () => signOut(""));
$("#refusal").textContent = history.state?.why ?? "";
history.replaceState(null, "");
$("#sign-in").hidden = false;
$("#token").focus();
