// @ts-check
// This file draws what is wrong: the processes that have a problem, the calls that were refused, and the actors that lost work.

import { $, actorHash, clock, el, fill, plural, whole } from "./dom.js";

/** @typedef {{role: string, name: string, state: string, problem: string}} Problem */
/** @typedef {{code: string, count: number, detail: string}} Refusals */
/** @typedef {{name: string, state: string}} NodeState */
/** @typedef {{id: string, node: string, at: string, cause: string}} Rollback */

/** @type {Record<string, string>} */
const roles = { registry: "registry member", store: "store server", node: "node" };
// So many processes of a role get a line each. The others are only named.
const explained = 5;

/** @param {{outage?: string, problems: Problem[], refusals: Refusals[], rollbacks: Rollback[], nodes: NodeState[]}} overview */
export function showTrouble({ outage, problems, refusals, rollbacks, nodes }) {
  showText("#outage", "#outage p", outage);
  showList("#problems", Object.keys(roles).flatMap((role) => problemLines(role, problems.filter((p) => p.role === role))));
  showList("#refusals", refusals.map((r) => el("li", el("b", `${whole(r.count)} × ${r.code}`), " ", el("span.note", r.detail))));

  const down = nodes.filter((n) => n.state === "gone" || n.state === "silent").map((n) => n.name);
  const where = down.length > explained ? plural(down.length, "node") : new Intl.ListFormat("en").format(down);
  const unlisted = where && `Actors that were on ${where} may have lost work, and not be listed yet.`;
  showText("#rollbacks .warning", "#rollbacks .warning", unlisted);
  fill($("#rollbacks ul"), rollbacks.length === 0 && el("li.soft", "None has been noticed."), rollbacks.map((r) =>
    el("li", el("a.id", { href: actorHash(r.id) }, r.id), " ", el("span.note", `noticed at ${clock(r.at)}, on ${r.node}: ${r.cause}`))));
}

/**
 * showText fills a line, and hides its box if there is no text.
 * @param {string} box
 * @param {string} line
 * @param {string | undefined} text
 */
function showText(box, line, text) {
  $(box).hidden = !text;
  fill($(line), text);
}

/**
 * gist returns the root cause in a chain of errors from the network, which is its last part. The rest is in the line's title.
 * @param {string} problem
 */
function gist(problem) {
  const isOfNetwork = /(dial|read|write) tcp|rpc error|connection error|context deadline/.test(problem);
  return isOfNetwork ? problem.split(": ").pop()?.replace(/"+$/, "") : problem;
}

/**
 * @param {string} role
 * @param {Problem[]} problems
 * @returns {HTMLElement[]}
 */
function problemLines(role, problems) {
  const lines = problems.slice(0, explained).map((p) =>
    el("li", el("b.bad", `${role} ${p.name} is ${p.state}`), " ", el("span.note", { title: p.problem }, gist(p.problem))));
  const others = problems.slice(explained).map((p) => el("span.note", { title: p.problem }, ` ${p.name} (${p.state})`));
  return others.length > 0 ? [...lines, el("li", el("b.bad", plural(others.length, `more ${roles[role]}`)), others)] : lines;
}

/**
 * showList fills a card's list, and hides the card if that is empty.
 * @param {string} card
 * @param {HTMLElement[]} lines
 */
function showList(card, lines) {
  $(card).hidden = lines.length === 0;
  fill($(card + " ul"), lines);
}
