// Draws view.json. Hosts and jobs choose some of its text, so all text goes in as text nodes, never as markup.
"use strict";

const MARKS = { evicted: "✕", failover: "◆", restored: "◀", paused: "■", saved: "▲" };
const USES = {
  training: "steps that count",
  faults: "recovering from faults",
  redoing: "redoing steps after a restore",
  rearranging: "joins and new layouts",
  paused: "paused for workers",
  starting: "starting",
  down: "not running",
};
const STANDINGS = ["working", "slow", "joining", "evicted"];
const MOST_NAMED = 48, MOST_LISTED = 4, MOST_GUIDES = 60, WARNING_SECONDS = 300;

let view = null, range = "whole", answered = 0;

const $ = (id) => document.getElementById(id);
const sum = (values) => values.reduce((a, b) => a + b, 0);
const whole = (n) => Math.round(n).toLocaleString("en");
const short = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
const exact = (n) => (n === null ? "–" : String(+n.toPrecision(4)));
const percent = (share) => `${(100 * share).toFixed(1)}%`;
const count = (standing) => view.workers.filter((cell) => cell.standing === standing).length;

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) => fill(document.createElementNS($("chart").namespaceURI, tag), attributes, children);
const row = (title, ...cells) => html("tr", { title }, ...cells.map((cell) => html("td", {}, ...[cell].flat())));

function span(seconds) {
  const s = Math.max(seconds, 0);
  if (s < 100) return `${+s.toFixed(s < 1 ? 2 : s < 10 ? 1 : 0)} s`;
  if (s < 6000) return `${Math.round(s / 60)} min`;
  return s < 172800 ? `${(s / 3600).toFixed(1)} h` : `${(s / 86400).toFixed(1)} days`;
}

function banner(health, word, detail) {
  $("banner").className = health;
  $("health").textContent = word;
  $("detail").textContent = detail;
  document.title = `${word} · ${view?.name ?? "Unbroken"}`;
  const colour = getComputedStyle($("banner")).backgroundColor;
  const dot = `<svg xmlns="${$("chart").namespaceURI}" viewBox="0 0 2 2"><circle cx="1" cy="1" r="1" fill="${colour}"/></svg>`;
  $("icon").href = `data:image/svg+xml,${encodeURIComponent(dot)}`;
}

function drawHealth() {
  const step = view.since_step === null ? "" : `Last step ${span(view.since_step)} ago.`;
  const odd = STANDINGS.slice(1).filter(count).map((standing) => `${whole(count(standing))} ${standing}`);
  const lead = {
    training: `${step} ${odd.length ? `Workers: ${odd.join(", ")}.` : ""}`,
    stale: `No word from the run for ${span(view.silence)}.`,
    stopped: `${step} The same command resumes it.`,
  }[view.health] ?? step;
  // Steps go on while saves fail, and that must not look healthy.
  const since = Math.max(view.totals.saved_at, view.time - WARNING_SECONDS);
  const warning = view.health === "training" && view.notes.find(({ kind, time }) => kind === "warning" && time > since);
  const word = view.health[0].toUpperCase() + view.health.slice(1);
  banner(warning ? "warning" : view.health, word, `${lead.trim()} ${warning ? warning.text : view.detail}`.trim());
  $("name").textContent = view.name;
  const notice = view.trouble || (view.unread ? `Reading the history, now at step ${whole(view.totals.step)}.` : "");
  $("notice").textContent = notice;
  $("notice").hidden = !notice || notice === view.detail;
}

function drawFigures() {
  const { pace, totals } = view, elapsed = sum(Object.values(view.seconds));
  const moving = view.health === "training" && pace.seconds > 0 && !view.unread, each = pace.seconds / pace.steps;
  const left = moving ? `, ${span((view.steps - view.step) * each)} left` : "";
  const figures = [
    ["Step", whole(view.step), `of ${whole(view.steps)}${left}`],
    ["Loss", exact(view.loss), view.held_out === null ? `gradient norm ${exact(view.grad_norm)}` : `held out ${exact(view.held_out)}, norm ${exact(view.grad_norm)}`],
    ["Tokens a second", moving ? whole(pace.tokens / pace.seconds) : "–", moving ? `${span(each)} a step` : "not stepping"],
    ["Goodput", elapsed ? percent((view.seconds.training ?? 0) / elapsed) : "–", `${short(totals.tokens / (elapsed || 1))} tokens/s over ${span(elapsed)}`],
    ["Last save", view.saved ? `step ${whole(view.saved)}` : "none yet", totals.saved && !view.unread ? `${span(view.time - totals.saved_at)} ago` : ""],
    ["Evictions", whole(totals.evictions), `failovers ${whole(totals.failovers)}, restores ${whole(totals.restores)}`],
  ];
  $("figures").replaceChildren(
    ...figures.map(([name, value, note]) => html("div", {}, html("dt", {}, name), html("dd", {}, value, html("small", {}, note)))),
  );
}

function ticks(low, high, most, least = 0) {
  const rough = Math.max((high - low) / most, least), unit = 10 ** Math.floor(Math.log10(rough));
  const gap = unit * [1, 2, 5, 10].find((factor) => unit * factor >= rough), first = Math.ceil(low / gap);
  return Array.from({ length: Math.min(Math.floor(high / gap) - first + 1, most + 1) }, (_, i) => (first + i) * gap);
}

function drawChart() {
  const slices = view[range], chart = $("chart"), left = 46, right = chart.clientWidth - 16;
  for (const name of ["whole", "recent"]) $(name).setAttribute("aria-pressed", name === range);
  const signs = Object.entries(view.held_out === null ? MARKS : { evaluated: "●", ...MARKS });
  $("marks").replaceChildren(...signs.map(([kind, sign]) => html("span", {}, html("b", { class: kind }, sign), kind)));
  if (!slices.length) return chart.replaceChildren(svg("text", { x: left, y: 100 }, "No step yet."));
  const first = slices[0].step - slices[0].steps, last = slices.at(-1).step;
  const x = (step) => left + ((right - left) * (step - first)) / (last - first);
  const points = (values, y) => values.map((value, i) => `${x(slices[i].step)},${y(value)}`);
  const label = (text, atX, atY, anchor) => svg("text", { x: atX, y: atY, "text-anchor": anchor }, text);
  const rule = (y, text) => [svg("line", { x1: left, x2: right, y1: y, y2: y }), label(text, left - 6, y + 4, "end")];

  function loss(top, bottom) {
    const lows = slices.map((s) => s.low), highs = slices.map((s) => s.high), means = slices.map((s) => s.loss / s.steps);
    const scored = slices.filter((s) => s.held_out !== null), scores = scored.map((s) => s.held_out);
    const low = Math.min(...lows, ...scores), high = Math.max(...highs, ...scores, low + Math.abs(low) * 1e-3 + 1e-9);
    const y = (value) => bottom - ((bottom - top) * (value - low)) / (high - low);
    return [
      ...ticks(low, high, 6).flatMap((value) => rule(y(value), exact(value))),
      svg("polygon", { points: [...points(highs, y), ...points(lows, y).reverse()].join(" ") }),
      svg("polyline", { id: "loss", points: points(means, y).join(" ") }),
      svg("circle", { cx: right, cy: y(means.at(-1)), r: 3 }),
      ...scored.map((s) => svg("circle", { class: "evaluated", cx: x(s.step), cy: y(s.held_out), r: scored.length > MOST_GUIDES ? 1.5 : 3.5 })),
    ];
  }

  function minor(name, values, top, bottom) {
    const high = Math.max(...values) || 1, line = points(values, (value) => bottom - ((bottom - top) * value) / high);
    const area = svg("polygon", { points: [`${x(slices[0].step)},${bottom}`, ...line, `${right},${bottom}`].join(" ") });
    const parts = [...rule(top, short(high)), ...rule(bottom, "0"), area, svg("polyline", { points: line.join(" ") })];
    return svg("g", { class: "minor" }, ...parts, label(name, left + 8, bottom - 4, "start"));
  }

  // Where signs would overlap they become a row of ticks, the darker the more there were.
  function marks(kind, lane, guided) {
    const marked = slices.filter((s) => s.marks[kind]), most = Math.max(...marked.map((s) => s.marks[kind]));
    const dense = marked.length > MOST_GUIDES;
    return svg("g", { class: kind }, ...marked.flatMap((s) => {
      const at = x(s.step), line = (y1, y2, more) => svg("line", { x1: at, x2: at, y1, y2, ...more });
      if (dense) return line(lane - 7, lane, { opacity: 0.3 + 0.7 * Math.sqrt(s.marks[kind] / most), "stroke-width": 1.5 });
      return [label(MARKS[kind], at, lane, "middle"), ...(guided ? [line(lane + 2, 330, { class: "guide" })] : [])];
    }));
  }

  const faults = Object.keys(MARKS).filter((kind) => kind !== "saved" && slices.some((s) => s.marks[kind]));
  const guided = slices.filter((s) => faults.some((kind) => s.marks[kind])).length <= MOST_GUIDES;
  chart.replaceChildren(
    ...faults.map((kind, lane) => marks(kind, 10 + 11 * lane, guided)),
    ...loss(12 + 11 * faults.length, 215),
    marks("saved", 232, false),
    minor("tokens a second", slices.map((s) => (s.seconds ? s.tokens / s.seconds : 0)), 244, 280),
    minor("workers", slices.map((s) => s.workers), 294, 330),
    ...ticks(first, last, Math.max(2, Math.floor(right / 100)), 1).map((step) => label(whole(step), x(step), 346, step ? "middle" : "start")),
  );
  chart.onpointermove = ({ clientX }) => {
    const at = clientX - chart.getBoundingClientRect().left;
    drawTip(slices.find((s) => x(s.step - s.steps / 2) + (x(s.steps) - x(0)) > at) ?? slices.at(-1), at, at > right / 2);
  };
}

function drawTip(s, at, toTheLeft) {
  $("tip").textContent = [
    s.steps > 1 ? `steps ${whole(s.step - s.steps + 1)} to ${whole(s.step)}` : `step ${whole(s.step)}`,
    `loss ${exact(s.loss / s.steps)}${s.held_out === null ? "" : `, held out ${exact(s.held_out)}`}`,
    `${span(s.seconds / s.steps)} a step, ${whole(s.workers)} workers`,
    ...Object.keys(MARKS).filter((kind) => s.marks[kind]).map((kind) => `${kind}: ${whole(s.marks[kind])}`),
  ].join("\n");
  $("tip").hidden = false;
  $("tip").style.left = `${toTheLeft ? at - $("tip").offsetWidth : at + 32}px`;
}

function drawTime() {
  const uses = Object.keys(USES).filter((use) => view.seconds[use] > 0), all = sum(Object.values(view.seconds));
  $("bar").replaceChildren(...uses.map((use) => html("span", { class: use, title: USES[use] })));
  uses.forEach((use, i) => ($("bar").children[i].style.flex = (100 * view.seconds[use]) / all));
  $("uses").replaceChildren(
    ...uses.map((use) => row("", [html("b", { class: use }, "■ "), USES[use]], span(view.seconds[use]), percent(view.seconds[use] / all))),
  );
}

function drawNotes() {
  $("notes").replaceChildren(...view.notes.map(({ time, step, kind, text, more }) => {
    const title = `${new Date(1000 * time).toLocaleString()}, after step ${whole(step)}: ${text}`;
    const times = more && kind === "evicted" ? ` ×${more + 1}` : "";
    return row(title, `${span(view.time - time)} ago`, html("b", { class: kind }, kind + times), text);
  }));
}

function layers(indices = []) {
  const starts = indices.filter((i) => !indices.includes(i - 1)), ends = indices.filter((i) => !indices.includes(i + 1));
  return starts.map((start, i) => (start < ends[i] ? `${start}–${ends[i]}` : start)).join(", ");
}

function drawWorkers() {
  const map = $("map"), named = view.workers.length <= MOST_NAMED, pools = new Map();
  for (const stage of Object.keys(view.layers)) pools.set(+stage, []);
  for (const cell of view.workers) {
    const stage = pools.has(cell.stage) ? cell.stage : null;
    pools.set(stage, [...(pools.get(stage) ?? []), cell]);
  }
  const widest = Math.max(1, ...[...pools].map(([stage, pool]) => (stage === null ? 0 : pool.length)));
  const size = named ? 153 : Math.max(6, Math.min(12, Math.floor((map.clientWidth - 160) / widest) - 1));
  map.className = `${named ? "named" : ""} ${["stale", "unknown", "stopped", "failed"].includes(view.health) ? "old" : ""}`;
  map.style.setProperty("--cell", `${size}px`);
  map.style.setProperty("--row", pools.size > 12 ? `${160 + widest * (size + 1)}px` : "100%");
  map.replaceChildren(...[...pools].map(([stage, pool]) => {
    const name = stage === null ? ["in no stage"] : [`stage ${stage} `, html("small", {}, `layers ${layers(view.layers[stage])}`)];
    const cells = pool.map(({ id, standing, why }) => html("i", { class: standing, title: `${id}: ${standing} ${why}` }, named ? id : ""));
    return html("div", { class: "row" }, html("span", {}, ...name), html("div", {}, ...cells));
  }));
  const key = (standing) => html("span", {}, html("i", { class: standing }), `${whole(count(standing))} ${standing}`);
  $("standings").replaceChildren(...STANDINGS.map(key), view.coordinator && html("span", {}, `coordinator on ${view.coordinator}`));
  $("attention").replaceChildren(...["evicted", "slow"].flatMap((standing) => {
    const cells = view.workers.filter((cell) => cell.standing === standing), word = () => html("b", { class: standing }, standing);
    const rest = cells.length > MOST_LISTED ? [row("", word(), `and ${whole(cells.length - MOST_LISTED)} more`, "")] : [];
    return [...cells.slice(0, MOST_LISTED).map(({ id, why }) => row(`${id}: ${why}`, word(), id, why)), ...rest];
  }));
}

function draw() {
  if (view) for (const part of [drawFigures, drawChart, drawTime, drawNotes, drawWorkers]) part();
}

// A page that cannot ask must not go on looking healthy.
function drawOffline() {
  if (["finished", "failed", "stopped"].includes(view?.health)) return;
  const since = answered ? ` for ${span((Date.now() - answered) / 1000)}. Below is what it said last` : "";
  banner("offline", "No answer", `The dashboard's host has not answered${since}. The run may have ended, or go on without that host: try "unbroken dashboard DIR".`);
  document.querySelector("main").className = "old";
}

// A tab that nobody sees asks once a minute, to keep its icon true.
async function refresh() {
  if (!document.hidden || Date.now() - answered > 60000) {
    const answer = await fetch("view.json", { signal: AbortSignal.timeout(20000) }).then((r) => r.json()).catch(() => null);
    if (answer) {
      [view, answered, document.querySelector("main").className] = [answer, Date.now(), ""];
      drawHealth();
      draw();
    } else drawOffline();
  }
  setTimeout(refresh, 2000);
}

for (const name of ["whole", "recent"]) $(name).onclick = () => { range = name; draw(); };
$("chart").onpointerleave = () => ($("tip").hidden = true);
window.onresize = draw;
refresh();
