// The search's results, and one actor's timeline.

import { $, actorHash, clock, duration, el, fill, plural, tierNames, whole } from "./dom.js";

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
const state = (a) => (a.state === "running" ? el("span.pill.awake", "Running on " + a.node) : el("span.pill", "Asleep"));
const span = (word, first, last) => (first === last ? `${word} ${first}` : `${word}s ${first}–${last}`);
const requests = (range) => span("request", range.first_seq, range.last_seq);

export function showFound(prefix, actors, more) {
  showing = "";
  fill($("#actor"));
  const none = prefix ? `No actor’s id begins with “${prefix}”.` : ["There are no actors yet. Make one with ", el("code", "torpor actor create"), "."];
  fill($("#found"),
    actors.map((a) => el("a.result", { href: actorHash(a.id) }, el("span.id", a.id),
      a.rollbacks > 0 && el("span.note.bad", plural(a.rollbacks, "rollback")), a.epoch === 0 ? el("span.note", "never run") : state(a))),
    actors.length === 0 && el("p.empty", none),
    more && el("p.empty", "There are more. Type to narrow them down."));
}

// showNote says why there is nothing new. After a passing fault, an actor's last timeline stays in view.
export function showNote(id, text, passing) {
  const stays = passing && id === showing;
  fill($("#found"), id && !stays && back(), el(passing ? "p.warning" : "p.empty", text, stays && " This may be out of date."));
  if (!stays) {
    showing = "";
    fill($("#actor"));
  }
}

export function showActor({ actor, stays }) {
  showing = actor.id;
  const facts = [["Epoch", actor.epoch], ["Checkpoint", actor.checkpoint], ["Rollbacks", actor.rollbacks]];
  const shown = new Set(stays.map((s) => s.lost?.last_seq));
  const earlier = actor.lost.filter((range) => !shown.has(range.last_seq));
  fill($("#found"));
  fill($("#actor"), back(),
    el("div.title", el("h2.id", actor.id), state(actor)),
    el("p.note", "Template " + actor.template),
    el("dl", facts.map(([name, n]) => el("div", el("dt", name), el("dd", whole(n))))),
    actor.crash_loop && el("p.warning", `It crashes at each wake, ${plural(actor.crash_loop.crashes, "time")} so far: `, el("code", actor.crash_loop.cause)),
    stays.length === 0 ? el("p.empty", actor.epoch === 0 ? "It has never run. Its first request will wake it." : "Its timeline begins with its next wake.")
      : el("ol", stays.flatMap((stay, i) => events(stay, stays[i - 1])).reverse()),
    earlier.length > 0 && el("p.note", `Other crashes lost ${earlier.slice(-8).map(requests).join(", ")}${earlier.length > 8 ? ", and more" : ""}.`));
}

const event = (kind, time, title, ...details) =>
  el(`li.${kind}`, el("div.title", el("b", title), time && el("time", clock(time))), details);

// events returns what happened in a stay, oldest first.
function events(stay, previous) {
  const out = [], tiers = Object.keys(tierNames).filter((tier) => stay.wakes[tier]).reverse();
  if (tiers.length > 0) {
    if (stay.first_epoch > (previous?.last_epoch ?? 0) + 1) out.push(el("li.gap", "Earlier stays are no longer kept"));
    const wakes = tiers.map((tier) => tierNames[tier] + (stay.wakes[tier] > 1 ? ` ×${whole(stay.wakes[tier])}` : ""));
    const saved = stay.checkpoints > 1 ? `${whole(stay.checkpoints)} checkpoints, to ${stay.checkpoint}` : stay.checkpoints === 1 && `checkpoint ${stay.checkpoint}`;
    const lasted = stay.ended && duration((new Date(stay.ended) - new Date(stay.began)) / 1000);
    const slept = stay.end === "slept" && (tiers.length === 1 && stay.wakes[tiers[0]] === 1 ? ` · slept after ${lasted}` : ` · over ${lasted}`);
    out.push(event(tiers[0] + (stay.moved_from ? ".move" : ""), stay.began,
      stay.moved_from ? `Moved from ${stay.moved_from} to ${stay.node}` : `Woke on ${stay.node}`,
      el("p", "From " + new Intl.ListFormat("en").format(wakes), slept),
      el("p", [span("Epoch", stay.first_epoch, stay.last_epoch), stay.requests && requests(stay.requests), saved].filter(Boolean).join(" · "))));
  }
  if (stay.end === "rebooted") {
    out.push(event("ended", stay.ended, "Rebooted", el("p", `Its files are in checkpoint ${stay.checkpoint}, and its memory was given up.`)));
  } else if (ends[stay.end]) {
    const target = stay.checkpoint ? `checkpoint ${stay.checkpoint}` : "its template";
    const lost = stay.lost ? `Lost ${requests(stay.lost)}` : !stay.rolled_back ? stay.end !== "unknown" && "Nothing was lost" : tiers.length > 0 && "Lost the work of a hold or a stream";
    out.push(event(stay.rolled_back ? "rollback" : "ended", stay.ended, stay.rolled_back ? `Rolled back to ${target}` : ends[stay.end],
      el("p", stay.rolled_back && ends[stay.end] + ". ", lost && el("span.lost", lost + ".")),
      stay.cause && el("code", stay.cause)));
  }
  return out;
}
