// @ts-check
// This file draws what is wrong: the processes that have a problem, the calls that were refused, and the actors that lost work.

import { $, actorHash, clock, el, fill, plural, whole } from "./dom.js";

/** @typedef {{role: string, name: string, state: string, problem: string}} Problem */
/** @typedef {{code: string, count: number, detail: string}} Refusals */
/** @typedef {{id: string, node: string, at: string, cause: string}} Rollback */

/** @type {Record<string, string>} */
const roles = { registry: "registry member", store: "store server", node: "node" };
// So many processes of a role get a line each. The others are only named.
const explained = 5;

/** @param {{problems: Problem[], refusals: Refusals[], rollbacks: Rollback[]}} overview */
export function showTrouble({ problems, refusals, rollbacks }) {
  showList("#problems", Object.keys(roles).flatMap((role) => problemLines(role, problems.filter((p) => p.role === role))));
  showList("#refusals", refusals.map((r) => el("li", el("b", `${whole(r.count)} × ${r.code}`), " ", el("span.note", r.detail))));
  showList("#rollbacks", rollbacks.map((r) =>
    el("li", el("a.id", { href: actorHash(r.id) }, r.id), " ", el("span.note", `${clock(r.at)}, on ${r.node}: ${r.cause}`))));
}

/**
 * @param {string} role
 * @param {Problem[]} problems
 * @returns {HTMLElement[]}
 */
function problemLines(role, problems) {
  const lines = problems.slice(0, explained).map((p) =>
    el("li", el("b.bad", `${role} ${p.name} is ${p.state}`), " ", el("span.note", p.problem)));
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
