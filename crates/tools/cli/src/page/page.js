// Draws what the binary's `page` module serves. All text goes in as text, never as markup.

const SECONDS_SHOWN = 60;
const WAITS = { "1 ms": 1, "10 ms": 10, "100 ms": 100, "1 s": 1e3, "10 s": 1e4 };
/** The last bound of the servers' histograms. */
const LONGEST_TIMED_MS = 2500;
const byId = (id) => document.getElementById(id);
const number = (value) => Math.round(value).toLocaleString("en");

function make(tag, attributes, ...children) {
  const namespace = ["line", "text", "path", "rect"].includes(tag) ? "2000/svg" : "1999/xhtml";
  const element = document.createElementNS(`http://www.w3.org/${namespace}`, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

const row = (...cells) => make("tr", {}, ...cells.map((cell) => make("td", {}, ...[cell].flat())));
const terms = (lines) => lines.flatMap(([term, text]) => [make("dt", {}, term), make("dd", {}, text)]);

async function ask(path, method = "GET") {
  const response = await fetch(path, { method });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** Each part of the page has its own loop, so that one that waits for a dead server holds up no other. */
async function everySecond(draw, fail = () => {}) {
  for (;;) {
    await Promise.all([draw().catch(fail), new Promise((wake) => setTimeout(wake, 1000))]);
  }
}

function showCondition(condition, headline) {
  Object.assign(byId("condition"), { textContent: condition, className: condition });
  byId("headline").textContent = headline;
  document.body.classList.toggle("unreachable", condition === "unknown");
}

async function drawGroup() {
  const { overview, trends, summary: [[condition, headline], ...facts] } = await ask("overview");
  showCondition(condition, headline);
  byId("facts").replaceChildren(...terms(facts));
  byId("advice").replaceChildren(...overview.advice.map((advice) => make("li", {}, advice)));
  drawTrends(trends);
  drawSites(overview.servers);
  byId("shards").replaceChildren(...[...overview.shards, overview.control].map(logRow));
}

/** Draws each of `series` in steps. `height` is from 0 to 1. What is unknown is a gap, and what is partly known is shaded. */
function plot(id, { now_s, samples }, series, marks, height) {
  const chart = byId(id);
  const [left, top, floor] = [58, 8, 130];
  const minutes = Math.min(5, Math.ceil((now_s - (samples[0]?.from_s ?? now_s)) / 60) || 1);
  const x = (s) => left + (chart.clientWidth - left) * Math.max(0, 1 - (now_s - s) / (60 * minutes));
  const y = (value) => floor - (floor - top) * height(value);
  const shades = samples
    .filter((it) => it.uncounted)
    .map((it) => make("rect", { x: x(it.from_s), width: x(it.until_s) - x(it.from_s), y: top, height: floor - top }));
  const scale = marks.flatMap(([label, value]) => [
    make("line", { x1: left, x2: "100%", y1: y(value), y2: y(value) }),
    make("text", { x: 0, y: y(value) + 4 }, label),
  ]);
  const paths = Object.entries(series).map(([key, kind]) => {
    const steps = samples
      .filter((it) => it[key] !== null)
      .map((it, nth, all) => `${all[nth - 1]?.until_s === it.from_s ? "L" : "M"}${x(it.from_s)} ${y(it[key])}H${x(it.until_s)}`);
    return make("path", { class: kind, d: steps.join("") });
  });
  const times = [make("text", { x: left, y: 146 }, `${minutes} min ago`), make("text", { x: "100%", y: 146, "text-anchor": "end" }, "now")];
  chart.replaceChildren(...shades, ...scale, ...paths, ...times);
}

function drawTrends(trends) {
  const rates = { handshakes_per_s: "healthy", put_off_per_s: "down", reports_per_s: "p50" };
  const most = Math.max(4, ...trends.samples.flatMap((it) => Object.keys(rates).map((key) => it[key])));
  const step = [1, 2, 5, 10].map((it) => it * 10 ** Math.floor(Math.log10(most / 4))).find((it) => 4 * it >= most);
  plot("rates", trends, rates, [0, 1, 2, 3, 4].map((nth) => [number(nth * step), nth * step]), (rate) => rate / (4 * step));
  plot("acks", trends, { p99_ms: "p99", p50_ms: "p50" }, Object.entries(WAITS), (ms) => Math.min(4, Math.log10(Math.max(ms, 1))) / 4);

  const now = trends.samples.findLast((it) => it.until_s === trends.now_s);
  const bound = (ms) => (ms > LONGEST_TIMED_MS ? `over ${number(LONGEST_TIMED_MS)} ms` : `within ${ms.toLocaleString("en")} ms`);
  const leftOut = now?.uncounted ? `; shaded: ${now.uncounted} of the servers left out` : "";
  byId("rates-now").textContent = now
    ? `now ${number(now.reports_per_s)} saved, ${number(now.handshakes_per_s)} handshakes, ${number(now.put_off_per_s)} put off${leftOut}`
    : "not known yet";
  byId("acks-now").textContent = now?.p50_ms ? `now p50 ${bound(now.p50_ms)}, p99 ${bound(now.p99_ms)}${leftOut}` : "no ack has just been timed";
}

let last = { at: 0, saved: new Map() };

function drawSites(servers) {
  const now = { at: performance.now() / 1000, saved: new Map(servers.map((it) => [it.id, it.counters?.server.reports_saved])) };
  const rates = new Map(servers.map(({ id }) => [id, Math.max(0, (now.saved.get(id) - last.saved.get(id)) / (now.at - last.at)) || 0]));
  last = now;
  // The same scale from one second to the next, so that traffic that moves is seen to move.
  const full = Math.max(1, ...rates.values(), (2.5 * [...rates.values()].reduce((sum, rate) => sum + rate, 0)) / servers.length);
  const sites = [...Map.groupBy(servers, (server) => server.site)].map(([site, servers]) =>
    make("div", {}, make("h3", {}, `Site ${site}`), ...servers.map((it) => serverRow(it, rates.get(it.id), full))),
  );
  byId("sites").replaceChildren(...sites);
}

function serverRow({ id, health, leads, holds, counters }, rate, full) {
  const state = health?.replace("_", " ") ?? "down";
  const handshakes = counters ? `, ${number(counters.server.handshakes)} handshakes` : "";
  return make(
    "div",
    { class: "server" },
    make("span", {}, `Server ${id} `, make("span", { class: health === "healthy" ? "healthy" : "down" }, state)),
    make("span", {}, `${number(rate)}/s`),
    make("progress", { value: rate, max: full }),
    make("small", {}, `holds ${holds}, leads ${leads}${handshakes}`),
  );
}

function logRow({ id, condition, leader, voters, lagging, waiting_for, learners, epoch, reports }) {
  const role = (voter) => (voter === leader ? "leader" : [...lagging, ...waiting_for].includes(voter) ? "lagging" : "");
  const copies = voters.map((voter) => make("span", { class: role(voter) }, voter));
  return row(
    Object.values(id).find(Number.isInteger) ?? "control",
    make("span", { class: condition }, condition),
    [...copies, ...learners.map((learner) => make("span", {}, `+${learner}`))],
    epoch ? `${epoch.series}.${epoch.period}.${epoch.step}` : "",
    epoch ? number(reports) : "",
  );
}

/** On a logarithmic scale, which shows both a calm second and an election. */
async function drawWaits() {
  const seconds = await ask("seconds");
  const chart = byId("waits");
  const [left, floor] = [50, 142];
  const x = (index) => left + ((chart.clientWidth - left) * (index + 0.5)) / SECONDS_SHOWN;
  const y = (ms) => floor - 32 * Math.min(4, Math.log10(Math.max(ms, 1)));
  const scale = Object.entries(WAITS).flatMap(([label, ms]) => [
    make("line", { x1: left, x2: "100%", y1: y(ms), y2: y(ms) }),
    make("text", { x: 0, y: y(ms) + 4 }, label),
  ]);
  const bars = seconds.flatMap(({ p50_ms, p99_ms, pressed }, index) => {
    const upTo = (ms, kind) => make("line", { class: kind, x1: x(index), x2: x(index), y1: floor, y2: y(ms) });
    const mark = pressed ? [upTo(1e4, "mark"), make("text", { x: x(index) + 3, y: index % 2 ? 10 : 26 }, pressed)] : [];
    return [...mark, upTo(p99_ms, "p99"), upTo(p50_ms, "p50")];
  });
  chart.replaceChildren(...scale, ...bars);
  const { acked = 0, p50_ms, p99_ms, handshakes = 0 } = seconds.at(-1) ?? {};
  byId("now").textContent = `now ${p50_ms ?? "-"} and ${p99_ms ?? "-"} ms, ${number(acked)} acked/s, ${handshakes} handshakes/s`;
}

function showVehicle(lines, reports = []) {
  byId("vehicle-status").replaceChildren(...terms(lines));
  byId("reports").replaceChildren(...reports.map(([seq, ms, text]) => row(seq, new Date(ms).toLocaleTimeString("en-GB"), text)));
}

async function drawVehicle() {
  const name = byId("name").value.trim();
  if (!name) return showVehicle([]);
  const { lines, reports } = await ask(`vehicles/${encodeURIComponent(name)}`);
  showVehicle(lines.filter(([term]) => term !== "last report"), reports);
}

async function press({ target: button }) {
  button.disabled = true;
  byId("outcome").value = await ask(`press/${button.id}`, "POST").catch((error) => `That failed: ${error.message}`);
  button.disabled = false;
}

if (await ask("seconds")) {
  byId("controls").hidden = false;
  byId("name").value = "demo-1";
  document.querySelectorAll("button").forEach((button) => button.addEventListener("click", press));
  everySecond(drawWaits);
} else {
  byId("controls").remove();
}
everySecond(drawGroup, (error) => showCondition("unknown", error.message));
everySecond(drawVehicle, (error) => showVehicle([["unknown", error.message]]));
