// Draws view.json. Some of its text comes from hosts and jobs, so all text is inserted as text nodes, never as markup.
"use strict";

const MARKS = { evicted: "✕", failover: "◆", restored: "◀", paused: "■", saved: "▲" };
const USES = {
  training: "computing new steps",
  faults: "recovering from faults",
  redoing: "recomputing steps after a restore",
  rearranging: "joins and new layouts",
  paused: "paused for workers",
  starting: "starting",
  down: "not running",
};
const WORKER_STATES = ["working", "slow", "joining", "evicted"];
const MAX_NAMED = 48, MAX_LISTED = 4, MAX_GUIDES = 60, WARNING_SECONDS = 300;

let view = null, range = "overall", answered = 0;

const $ = (id) => document.getElementById(id);
const sum = (values) => values.reduce((a, b) => a + b, 0);
const integer = (n) => Math.round(n).toLocaleString("en");
const short = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
const precise = (n) => (n === null ? "–" : String(+n.toPrecision(4)));
const percent = (share) => `${(100 * share).toFixed(1)}%`;
const meanLoss = (s) => (s.loss === null ? null : s.loss / (s.steps - s.skipped));
const count = (state) => view.workers.filter((worker) => worker.state === state).length;

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) => fill(document.createElementNS($("chart").namespaceURI, tag), attributes, children);
const row = (title, ...cells) => html("tr", { title }, ...cells.map((cell) => html("td", {}, ...[cell].flat())));

function duration(seconds) {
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
  const step = view.since_step === null ? "" : `Last step ${duration(view.since_step)} ago.`;
  const unhealthy = WORKER_STATES.slice(1).filter(count).map((state) => `${integer(count(state))} ${state}`);
  const lead = {
    training: `${step} ${unhealthy.length ? `Workers: ${unhealthy.join(", ")}.` : ""}`,
    stale: `No status update for ${duration(view.status_age)}.`,
    stopped: `${step} The same command resumes it.`,
  }[view.health] ?? step;
  // Training continues while checkpoints fail, which must not look healthy.
  const since = Math.max(view.totals.saved_at, view.time - WARNING_SECONDS);
  const warning = view.health === "training" && view.notes.find(({ kind, time }) => kind === "warning" && time > since);
  const word = view.health[0].toUpperCase() + view.health.slice(1);
  banner(warning ? "warning" : view.health, word, `${lead.trim()} ${warning ? warning.text : view.detail}`.trim());
  $("name").textContent = view.name;
  const notice = view.error || (view.unread ? `Reading the history, now at step ${integer(view.totals.step)}.` : "");
  $("notice").textContent = notice;
  $("notice").hidden = !notice || notice === view.detail;
}

function drawFigures() {
  const { pace, totals } = view, elapsed = sum(Object.values(view.seconds));
  const moving = view.health === "training" && pace.seconds > 0 && !view.unread, each = pace.seconds / pace.steps;
  const left = moving ? `, ${duration((view.steps - view.step) * each)} left` : "";
  const figures = [
    ["Step", integer(view.step), `of ${integer(view.steps)}${left}${view.skipped ? `, ${integer(view.skipped)} skipped` : ""}`],
    ["Loss", precise(view.loss), view.eval_loss === null ? `gradient norm ${precise(view.grad_norm)}` : `eval loss ${precise(view.eval_loss)}, norm ${precise(view.grad_norm)}`],
    ["Tokens per second", moving ? integer(pace.tokens / pace.seconds) : "–", moving ? `${duration(each)} per step` : "not training"],
    ["Goodput", elapsed ? percent((view.seconds.training ?? 0) / elapsed) : "–", `${short(totals.tokens / (elapsed || 1))} tokens/s over ${duration(elapsed)}`],
    ["Last checkpoint", view.saved ? `step ${integer(view.saved)}` : "none yet", totals.saved && !view.unread ? `${duration(view.time - totals.saved_at)} ago` : ""],
    ["Evictions", integer(totals.evictions), `failovers ${integer(totals.failovers)}, restores ${integer(totals.restores)}`],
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
  const buckets = view[range], chart = $("chart"), left = 46, right = chart.clientWidth - 16;
  for (const name of ["overall", "recent"]) $(name).setAttribute("aria-pressed", name === range);
  const signs = Object.entries(view.eval_loss === null ? MARKS : { evaluated: "●", ...MARKS });
  $("marks").replaceChildren(...signs.map(([kind, sign]) => html("span", {}, html("b", { class: kind }, sign), kind)));
  if (!buckets.length) return chart.replaceChildren(svg("text", { x: left, y: 100 }, "No step yet."));
  const first = buckets[0].step - buckets[0].steps, last = buckets.at(-1).step;
  const x = (step) => left + ((right - left) * (step - first)) / (last - first);
  const points = (values, y, of = buckets) => values.map((value, i) => `${x(of[i].step)},${y(value)}`);
  const label = (text, atX, atY, anchor) => svg("text", { x: atX, y: atY, "text-anchor": anchor }, text);
  const rule = (y, text) => [svg("line", { x1: left, x2: right, y1: y, y2: y }), label(text, left - 6, y + 4, "end")];

  function loss(top, bottom) {
    const trained = buckets.filter((s) => s.loss !== null);
    if (!trained.length) return [label("All these steps were skipped.", left, 100, "start")];
    const lows = trained.map((s) => s.low), highs = trained.map((s) => s.high), means = trained.map(meanLoss);
    const scored = buckets.filter((s) => s.eval_loss !== null), scores = scored.map((s) => s.eval_loss);
    const low = Math.min(...lows, ...scores), high = Math.max(...highs, ...scores, low + Math.abs(low) * 1e-3 + 1e-9);
    const y = (value) => bottom - ((bottom - top) * (value - low)) / (high - low);
    return [
      ...ticks(low, high, 6).flatMap((value) => rule(y(value), precise(value))),
      svg("polygon", { points: [...points(highs, y, trained), ...points(lows, y, trained).reverse()].join(" ") }),
      svg("polyline", { id: "loss", points: points(means, y, trained).join(" ") }),
      svg("circle", { cx: x(trained.at(-1).step), cy: y(means.at(-1)), r: 3 }),
      ...scored.map((s) => svg("circle", { class: "evaluated", cx: x(s.step), cy: y(s.eval_loss), r: scored.length > MAX_GUIDES ? 1.5 : 3.5 })),
    ];
  }

  function minor(name, values, top, bottom) {
    const high = Math.max(...values) || 1, line = points(values, (value) => bottom - ((bottom - top) * value) / high);
    const area = svg("polygon", { points: [`${x(buckets[0].step)},${bottom}`, ...line, `${right},${bottom}`].join(" ") });
    const parts = [...rule(top, short(high)), ...rule(bottom, "0"), area, svg("polyline", { points: line.join(" ") })];
    return svg("g", { class: "minor" }, ...parts, label(name, left + 8, bottom - 4, "start"));
  }

  // Where symbols would overlap, they become a row of ticks. A darker tick means more events.
  function marks(kind, rowY, guided) {
    const marked = buckets.filter((s) => s.marks[kind]), most = Math.max(...marked.map((s) => s.marks[kind]));
    const dense = marked.length > MAX_GUIDES;
    return svg("g", { class: kind }, ...marked.flatMap((s) => {
      const at = x(s.step), line = (y1, y2, more) => svg("line", { x1: at, x2: at, y1, y2, ...more });
      if (dense) return line(rowY - 7, rowY, { opacity: 0.3 + 0.7 * Math.sqrt(s.marks[kind] / most), "stroke-width": 1.5 });
      return [label(MARKS[kind], at, rowY, "middle"), ...(guided ? [line(rowY + 2, 330, { class: "guide" })] : [])];
    }));
  }

  const faults = Object.keys(MARKS).filter((kind) => kind !== "saved" && buckets.some((s) => s.marks[kind]));
  const guided = buckets.filter((s) => faults.some((kind) => s.marks[kind])).length <= MAX_GUIDES;
  chart.replaceChildren(
    ...faults.map((kind, rowY) => marks(kind, 10 + 11 * rowY, guided)),
    ...loss(12 + 11 * faults.length, 215),
    marks("saved", 232, false),
    minor("tokens per second", buckets.map((s) => (s.seconds ? s.tokens / s.seconds : 0)), 244, 280),
    minor("workers", buckets.map((s) => s.workers), 294, 330),
    ...ticks(first, last, Math.max(2, Math.floor(right / 100)), 1).map((step) => label(integer(step), x(step), 346, step ? "middle" : "start")),
  );
  chart.onpointermove = ({ clientX }) => {
    const at = clientX - chart.getBoundingClientRect().left;
    drawTip(buckets.find((s) => x(s.step - s.steps / 2) + (x(s.steps) - x(0)) > at) ?? buckets.at(-1), at, at > right / 2);
  };
}

function drawTip(s, at, toTheLeft) {
  $("tip").textContent = [
    s.steps > 1 ? `steps ${integer(s.step - s.steps + 1)} to ${integer(s.step)}` : `step ${integer(s.step)}`,
    `loss ${precise(meanLoss(s))}${s.eval_loss === null ? "" : `, eval loss ${precise(s.eval_loss)}`}`,
    `${duration(s.seconds / s.steps)} per step, ${integer(s.workers)} workers`,
    ...(s.skipped ? [`skipped: ${integer(s.skipped)}`] : []),
    ...Object.keys(MARKS).filter((kind) => s.marks[kind]).map((kind) => `${kind}: ${integer(s.marks[kind])}`),
  ].join("\n");
  $("tip").hidden = false;
  $("tip").style.left = `${toTheLeft ? at - $("tip").offsetWidth : at + 32}px`;
}

// One small chart for each metric, over the same steps as the loss.
function drawMetrics() {
  const buckets = view[range], latest = { grad_norm: view.grad_norm, ...view.metrics };
  const names = [...new Set(buckets.flatMap((s) => Object.keys(s.metrics)))];
  $("metrics").hidden = !names.length;
  $("sparks").replaceChildren(...names.map((name) => {
    const having = buckets.filter((s) => Object.hasOwn(s.metrics, name)), means = having.map((s) => s.metrics[name][0] / s.metrics[name][1]);
    const low = Math.min(...means), high = Math.max(...means), first = buckets[0].step, steps = buckets.at(-1).step - first || 1;
    const [least, greatest] = range === "overall" ? view.ranges[name] : [low, high]; // The means of a constant differ by rounding.
    const points = having.map((s, i) => `${(s.step - first) / steps},${greatest > least && high > low ? (high - means[i]) / (high - low) : 0.5}`).join(" ");
    const evaluated = Object.hasOwn(view.eval_metrics, name) ? `, eval ${precise(view.eval_metrics[name])}` : "";
    const chart = svg("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none", role: "img", "aria-label": `${name} by step` }, svg("polyline", { points }));
    return html("div", {}, `${name} `, html("b", {}, precise(latest[name] ?? null)), html("small", {}, ` ${precise(least)} to ${precise(greatest)}${evaluated}`), chart);
  }));
}

function drawTime() {
  const uses = Object.keys(USES).filter((use) => view.seconds[use] > 0), all = sum(Object.values(view.seconds));
  $("bar").replaceChildren(...uses.map((use) => html("span", { class: use, title: USES[use] })));
  uses.forEach((use, i) => ($("bar").children[i].style.flex = (100 * view.seconds[use]) / all));
  $("uses").replaceChildren(
    ...uses.map((use) => row("", [html("b", { class: use }, "■ "), USES[use]], duration(view.seconds[use]), percent(view.seconds[use] / all))),
  );
}

function drawNotes() {
  $("notes").replaceChildren(...view.notes.map(({ time, step, kind, text, more }) => {
    const title = `${new Date(1000 * time).toLocaleString()}, after step ${integer(step)}: ${text}`;
    const times = more && kind === "evicted" ? ` ×${more + 1}` : "";
    return row(title, `${duration(view.time - time)} ago`, html("b", { class: kind }, kind + times), text);
  }));
}

function layers(indices = []) {
  const starts = indices.filter((i) => !indices.includes(i - 1)), ends = indices.filter((i) => !indices.includes(i + 1));
  return starts.map((start, i) => (start < ends[i] ? `${start}–${ends[i]}` : start)).join(", ");
}

function drawWorkers() {
  const map = $("map"), named = view.workers.length <= MAX_NAMED, stages = new Map();
  for (const stage of Object.keys(view.layers)) stages.set(+stage, []);
  for (const worker of view.workers) {
    const stage = stages.has(worker.stage) ? worker.stage : null;
    stages.set(stage, [...(stages.get(stage) ?? []), worker]);
  }
  const widest = Math.max(1, ...[...stages].map(([stage, workers]) => (stage === null ? 0 : workers.length)));
  const size = named ? 153 : Math.max(6, Math.min(12, Math.floor((map.clientWidth - 160) / widest) - 1));
  map.className = `${named ? "named" : ""} ${["stale", "unknown", "stopped", "failed"].includes(view.health) ? "old" : ""}`;
  map.style.setProperty("--cell", `${size}px`);
  map.style.setProperty("--row", stages.size > 12 ? `${160 + widest * (size + 1)}px` : "100%");
  map.replaceChildren(...[...stages].map(([stage, workers]) => {
    const name = stage === null ? ["unassigned"] : [`stage ${stage} `, html("small", {}, `layers ${layers(view.layers[stage])}`)];
    const cells = workers.map(({ id, state, detail }) => html("i", { class: state, title: `${id}: ${state} ${detail}` }, named ? id : ""));
    return html("div", { class: "row" }, html("span", {}, ...name), html("div", {}, ...cells));
  }));
  const key = (state) => html("span", {}, html("i", { class: state }), `${integer(count(state))} ${state}`);
  $("states").replaceChildren(...[...WORKER_STATES, ...["left", "stopped"].filter(count)].map(key), view.coordinator && html("span", {}, `coordinator on ${view.coordinator}`));
  $("attention").replaceChildren(...["evicted", "slow"].flatMap((state) => {
    const cells = view.workers.filter((worker) => worker.state === state), word = () => html("b", { class: state }, state);
    const rest = cells.length > MAX_LISTED ? [row("", word(), `and ${integer(cells.length - MAX_LISTED)} more`, "")] : [];
    return [...cells.slice(0, MAX_LISTED).map(({ id, detail }) => row(`${id}: ${detail}`, word(), id, detail)), ...rest];
  }));
}

function draw() {
  if (view) for (const part of [drawFigures, drawChart, drawMetrics, drawTime, drawNotes, drawWorkers]) part();
}

// A page that cannot reach its server must not keep looking healthy.
function drawOffline() {
  const since = answered ? ` for ${duration((Date.now() - answered) / 1000)}. The data below is from its last answer` : "";
  if (["finished", "failed", "stopped"].includes(view?.health)) {
    $("notice").textContent = `The dashboard's host has not answered${since}. If the run has been resumed, open the URL that it printed.`;
    $("notice").hidden = false;
    return;
  }
  banner("offline", "No answer", `The dashboard's host has not answered${since}. The run may have ended, or continue without that host: try "unbroken dashboard DIR".`);
  document.querySelector("main").className = "old";
}

// A hidden tab polls once a minute, to keep its icon up to date.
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

for (const name of ["overall", "recent"]) $(name).onclick = () => { range = name; draw(); };
$("chart").onpointerleave = () => ($("tip").hidden = true);
window.onresize = draw;
refresh();
