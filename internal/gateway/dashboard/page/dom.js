// This file makes elements, and formats numbers. A string only ever becomes text, and never markup.

export const $ = (selector, within = document) => within.querySelector(selector);

// el("td.number", "12") makes an element. An object among the children sets properties, and false or "" is left out.
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const e = document.createElement(tag);
  e.classList.add(...classes);
  for (const child of children.flat()) {
    if (child?.constructor === Object) {
      const { style, ...rest } = child;
      Object.assign(e, rest);
      Object.assign(e.style, style);
    } else if (child || child === 0) {
      e.append(child);
    }
  }
  return e;
}

// fill leaves an element alone if it would not change, so that a selection or a click in it survives.
export function fill(e, ...children) {
  const next = el("div", ...children);
  if (next.innerHTML !== e.innerHTML) e.replaceChildren(...next.childNodes);
}

export const actorHash = (id) => "#/actors/" + encodeURIComponent(id);

export const whole = (n) => n.toLocaleString("en");
export const plural = (n, word) => `${whole(n)} ${word}${n === 1 ? "" : "s"}`;
export const rounded = (n, digits) => n.toLocaleString("en", { maximumSignificantDigits: digits });
export const percent = (share) => 100 * Math.min(1, Math.max(0, share)) + "%";

// millis returns a number and its unit.
export const millis = (ms) => (ms < 999.5 ? [rounded(ms, ms < 100 ? 2 : 3), "ms"] : [rounded(ms / 1000, 2), "s"]);

export function duration(seconds) {
  for (const [size, unit] of [[86400, "d"], [3600, "h"], [60, "min"]]) {
    if (seconds >= 2 * size) return `${Math.round(seconds / size)} ${unit}`;
  }
  return seconds < 1 ? "under 1 s" : `${Math.round(seconds)} s`;
}

export const bytes = (n) => (n < 1 << 30 ? `${Math.round(n / (1 << 20))} MiB` : `${rounded(n / (1 << 30), 2)} GiB`);

export function clock(time) {
  const t = new Date(time);
  const day = t.toDateString() === new Date().toDateString() ? {} : { month: "short", day: "numeric" };
  return t.toLocaleString("en", { ...day, hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" });
}

export const tierNames = { memory: "memory", disk: "disk", remote: "the store", template: "its template" };
