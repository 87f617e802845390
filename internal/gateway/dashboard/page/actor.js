// This file draws the results of a search, and one actor's timeline.

import { $, actorHash, clock, duration, el, fill, plural, tierNames, whole } from "./dom.js";
import { wakeTimes } from "./details.js";

// ends describes each way in which a timeline entry can end badly.
const ends = {
  crashed: "The guest crashed",
  failed: "Its node could not go on with it",
  node_lost: "Its node was lost",
  restored: "The registry was rebuilt from the store",
  unknown: "Ended, for a reason that was not recorded",
};

// showing is the actor whose timeline is on the page.
let showing = "";

const back = () => el("a.back", { href: "#/" }, "← All actors");
const awake = { running: "Running on ", waiting: "Waiting on " };
const state = (a) => (awake[a.state] ? el("span.pill.awake", awake[a.state] + a.node) : el("span.pill", "Asleep"));
const span = (word, first, last) => (first === last ? `${word} ${first}` : `${word}s ${first}–${last}`);
const requests = (range) => span("request", range.first_seq, range.last_seq);
const latest = (ranges) => ranges.slice(-8).map(requests).join(", ") + (ranges.length > 8 ? ", and more" : "");

// showFound shows one page of a search. pages has a function for each button that leads to another, by its label.
export function showFound(prefix, actors, pages) {
  showing = "";
  fill($("#actor"));
  const none = prefix
    ? `No actor’s id begins with “${prefix}”.`
    : ["There are no actors yet. Make one with ", el("code", "torpor actor create"), "."];
  fill($("#found"),
    actors.map((a) => el("a.result", { href: actorHash(a.id) }, el("span.id", a.id),
      a.rollbacks > 0 && el("span.note.bad", plural(a.rollbacks, "rollback")), a.epoch === 0 ? el("span.note", "never run") : state(a))),
    actors.length === 0 && el("p.empty", none),
    el("div.pages", Object.entries(pages).map(([label, onclick]) => onclick && el("button", { onclick }, label))));
}

// showNote says why there is nothing new. If the fault is temporary, an actor's last timeline is kept in view.
export function showNote(id, text, temporary) {
  const keep = temporary && id === showing;
  fill($("#found"), id && !keep && back(), el(temporary ? "p.warning" : "p.empty", text, keep && " This may be out of date."));
  if (!keep) {
    showing = "";
    fill($("#actor"));
  }
}

export function showActor({ actor, stays: entries, wakes = [], untimed_on: untimedOn = [] }) {
  showing = actor.id;
  const facts = [["Epoch", actor.epoch], ["Checkpoint", actor.checkpoint], ["Rollbacks", actor.rollbacks]];
  const shown = new Set(entries.map((entry) => entry.lost?.last_seq));
  const earlier = actor.lost.filter((range) => !shown.has(range.last_seq));
  const loop = actor.crash_loop;
  const noEntries = actor.epoch === 0 ? "It has never run. Its first request will wake it." : "Its timeline begins with its next wake.";
  const inPart = actor.in_part ?? [];
  fill($("#found"));
  fill($("#actor"), back(),
    el("div.title", el("h2.id", actor.id), state(actor)),
    el("p.note", "Template " + actor.template),
    el("dl", facts.map(([name, n]) => el("div", el("dt", name), el("dd", whole(n))))),
    loop && el("p.warning", `It crashes at each wake, ${plural(loop.crashes, "time")} so far: `, el("code", loop.cause)),
    inPart.length > 0 && el("p.note.in-part", `Only a part was undone of ${latest(inPart)}. The guest may have finished that work since.`),
    entries.length === 0 ? el("p.empty", noEntries) : el("ol", entries.flatMap((entry, i) => events(entry, entries[i - 1])).reverse()),
    earlier.length > 0 && el("p.note", `Other crashes lost ${latest(earlier)}.`),
    wakes.length + untimedOn.length > 0 && wakeTimes(wakes, untimedOn, entries.findLast((entry) => entry.node) ?? {}));
}

const event = (kind, time, title, ...details) =>
  el(`li.${kind}`, el("div.title", el("b", title), time && el("time", clock(time))), details);

// events returns what happened in one entry of the timeline, oldest first.
function events(entry, previous) {
  const out = [];
  const tiers = Object.keys(tierNames).filter((tier) => entry.wakes[tier]).reverse();
  const woke = tiers.length > 0;
  if (woke) {
    if (entry.first_epoch > (previous?.last_epoch ?? 0) + 1) out.push(el("li.gap", "Earlier stays are no longer kept"));
    out.push(wakeEvent(entry, tiers));
  }
  if (entry.end === "rebooted") {
    const detail = `Its files are in checkpoint ${entry.checkpoint}, and its memory was given up. That counts as a rollback.`;
    out.push(event("ended", entry.ended, "Rebooted", el("p", detail)));
  } else if (ends[entry.end]) {
    out.push(failureEvent(entry, woke));
  }
  return out;
}

// wakeEvent describes an entry's wakes. tiers lists where they came from, slowest first.
function wakeEvent(entry, tiers) {
  const wakes = tiers.map((tier) => tierNames[tier] + (entry.wakes[tier] > 1 ? ` ×${whole(entry.wakes[tier])}` : ""));
  const saved = entry.checkpoints > 1
    ? `${whole(entry.checkpoints)} checkpoints, to ${entry.checkpoint}`
    : entry.checkpoints === 1 && `checkpoint ${entry.checkpoint}`;
  const lasted = entry.ended && duration((new Date(entry.ended) - new Date(entry.began)) / 1000);
  // A stay lasts until its node lets go of the actor, which may be long after that has fallen asleep.
  const stayed = entry.end === "slept" && ` · its stay lasted ${lasted}, awake or asleep`;
  const title = entry.moved_from ? `Moved from ${entry.moved_from} to ${entry.node}` : `Woke on ${entry.node}`;
  const facts = [span("Epoch", entry.first_epoch, entry.last_epoch), entry.requests && requests(entry.requests), saved];
  return event(tiers[0] + (entry.moved_from ? ".move" : ""), entry.began, title,
    el("p", "From " + new Intl.ListFormat("en").format(wakes), stayed),
    el("p", facts.filter(Boolean).join(" · ")));
}

// failureEvent describes an entry that ended in one of the ways in ends.
function failureEvent(entry, woke) {
  const target = entry.checkpoint ? `checkpoint ${entry.checkpoint}` : "its template";
  const title = entry.rolled_back ? `Rolled back to ${target}` : ends[entry.end];
  const lost = whatWasLost(entry, woke);
  return event(entry.rolled_back ? "rollback" : "ended", entry.ended, title,
    el("p", entry.rolled_back && ends[entry.end] + ". ", lost && el("span.lost", lost + ".")),
    entry.cause && el("code", entry.cause));
}

// whatWasLost returns "" if that is not known.
function whatWasLost(entry, woke) {
  if (entry.lost) return `Lost ${requests(entry.lost)}`;
  if (entry.rolled_back) return woke ? "Lost the work of a hold or a stream" : "";
  return entry.end === "unknown" ? "" : "Nothing was lost";
}
