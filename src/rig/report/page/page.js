"use strict";
// Lays out one run, or two side by side. Everything from the data goes in as text, never as markup.

const { runs, figures } = JSON.parse(document.getElementById("data").textContent);
const comparing = runs.length > 1;
const FAILOVERS_SHOWN = 4;
const ROWS_SHOWN = 8;

function add(parent, tag, className = "", text = "") {
  return parent.appendChild(Object.assign(document.createElement(tag), { className, textContent: text }));
}

function section(title) {
  const main = document.querySelector("main");
  if (title) add(main, "h2", "", title);
  return add(main, "div", "grid");
}

// Rounds down, so that a share with one miss never reads as 100%.
const percent = (share) => `${Math.floor(1e6 * share) / 1e4}%`;

const PROMISES = {
  one_outcome: ["1. One outcome", (r) => `${whole(r.uplink.attempts)} attempts`],
  two_copies: ["2. Two copies", (r) => `${whole(r.uplink.acked)} blocks acknowledged`],
  in_order: ["3. In order", (r) => `${whole(r.uplink.delivered)} blocks delivered`],
  downlink: ["4. Right or blank", (r) => `${whole(r.downlink.slots_with_data)} downlink slots, ${whole(r.downlink.blank)} blank`],
  on_time: ["5. On time", ({ uplink, surges }) => `${percent(uplink.on_time_share)} of ${whole(uplink.slots_admitted)} admitted slots` +
    (uplink.slots_rig_late > 0 ? `; ${percent(uplink.on_time_share_pool)} without the rig's own lateness` : "") +
    (surges.length > 0 ? `; ${percent(Math.min(...surges.map((s) => s.on_time_share_pool)))} in the worst surge` : "")],
};

const isComplete = (report) => report.history.lost_events === 0;

function standing(report, key) {
  if (!isComplete(report)) return ["warn", "Unknown"];
  if (report.promises[key]) return report.not_carried?.length > 0 ? ["warn", "Kept for what was carried"] : ["good", "Kept"];
  return key === "on_time" && report.lateness_excused ? ["warn", "Excused by the faults"] : ["bad", "Broken"];
}

function addVerdict(grid, { name, report }) {
  const card = add(grid, "section", comparing ? "card" : "card wide");
  const { loss } = report;
  if (loss?.blocks > 0 && isComplete(report)) {
    const waits = [loss.awaiting_upper, loss.awaiting_earlier_block].includes(loss.blocks);
    add(card, "p", "verdict bad", `${waits ? "Still waiting" : "Data lost"}: ${whole(loss.blocks)} acknowledged blocks, of ${whole(loss.users)} users at ` +
      `${loss.sites.length} sites, were not delivered. The application was told of ${whole(loss.named)}.`);
  }
  if (loss?.users_cut_short > 0 && isComplete(report)) {
    add(card, "p", "verdict bad", `A loss cannot be ruled out: the application was told of gaps in ${whole(loss.users_cut_short)} users' ` +
      "last blocks. The record of which were acknowledged went with their sites' hosts.");
  }
  if (report.not_carried?.length > 0) add(card, "p", "verdict bad", `Not carried: ${report.not_carried.join("; ")}.`);
  add(card, "h1", "", name);
  const mode = (report.mode === "live" ? "Live" : "Simulated") +
    (report.time_scale === 1 ? "" : `, with time stretched ${+report.time_scale.toPrecision(3)} times`);
  add(card, "p", "note", `${mode}: ${whole(report.carriers)} carriers on ${whole(report.pool_cores)} pool cores ` +
    `(${+report.carriers_per_core.toPrecision(3)} a core), ${report.decoder} decoder` +
    `${report.phy_modelled ? " (modelled)" : ""}, ${report.duration_s} s of air time, seed ${report.seed}`);
  if (report.cells) add(card, "p", "note", `Cells from ${report.cells.file || "the scenario"}. ${report.cells.reading}`);
  if (report.trace) add(card, "p", "note", `Trace: ${report.trace}`);
  const broken = isComplete(report) &&
    (report.stuck_users.count > 0 || Object.keys(PROMISES).some((key) => standing(report, key)[0] === "bad"));
  add(card, "p", `verdict ${report.held ? "good" : broken ? "bad" : "warn"}`,
    report.held ? "Held: the pool carried this load." :
      `${isComplete(report) ? "Not held" : "No verdict"}: ${report.not_held_because.join("; ")}.`);
  const promises = add(card, "div", "promises");
  for (const [key, [title, evidence]] of Object.entries(PROMISES)) {
    const [tone, word] = standing(report, key);
    const promise = add(promises, "div", `promise ${tone}`);
    add(promise, "h3", "", title);
    add(promise, "b", "", word);
    if (!isComplete(report)) continue;
    const violations = report.violations[key]?.count;
    add(promise, "p", "note", violations ? `Violations: ${whole(violations)}` : evidence(report));
  }
  if (!isComplete(report)) return;
  for (const [rule, found] of Object.entries({ ...report.violations, stuck_users: report.stuck_users })) {
    for (const { subject, what, events } of found.first) {
      const details = add(card, "details");
      add(details, "summary", "bad", `${rule}: ${subject}: ${what}`);
      add(details, "pre", "", events.map((event) => JSON.stringify(event)).join("\n"));
    }
  }
}

// Runs side by side share each axis, so that a taller line is a larger number.
function shareAxes(charts) {
  for (const id of ["x", "y"]) {
    const scales = charts.map((chart) => chart.scales[id]);
    if (scales.some((scale) => scale.type === "category")) continue;
    const range = { min: Math.min(...scales.map((s) => s.min)), max: Math.max(...scales.map((s) => s.max)) };
    for (const chart of charts) Object.assign(chart.options.scales[id], range);
  }
  for (const chart of charts) chart.update();
}

function addPanel(grid, panel) {
  const charts = [];
  for (const run of runs) {
    const card = add(grid, "section", "card");
    if (comparing) add(card, "span", "run-name", run.name);
    add(card, "h3", "", panel.title);
    add(card, "p", "note", panel.note(run));
    const config = panel.chart(run);
    if (typeof config === "string") {
      add(card, "div", "plot empty", config);
      continue;
    }
    const canvas = add(add(card, "div", "plot"), "canvas");
    canvas.setAttribute("role", "img");
    canvas.setAttribute("aria-label", panel.title);
    charts.push(new Chart(canvas, config));
  }
  if (charts.length > 1) shareAxes(charts);
}

function addTable(parent, heading, rows) {
  const table = add(parent, "table");
  const top = add(table, "tr");
  for (const text of heading) add(top, "th", "", text);
  for (const row of rows) {
    const tr = add(table, "tr", heading[0] === "" && row[1] !== row[row.length - 1] ? "differs" : "");
    for (const text of row) add(tr, "td", "", text);
  }
}

function addSurges() {
  if (runs.every((run) => run.report.surges.length === 0)) return;
  const grid = section("Surges");
  for (const { report } of runs) {
    addTable(add(grid, "section", comparing ? "card" : "card wide"),
      ["At", "Demand", "On time", "Admitted", "Link fill", "Bystanders refused", "Downlink blank"],
      report.surges.map((s) => [`${s.at_s} s`, `${s.demand_ratio.toFixed(1)}×`, percent(s.on_time_share),
        `${s.admitted_gbps.toFixed(2)} Gbit/s`, `${whole(100 * s.link_fill)}%`, percent(s.bystander_refused_share),
        percent(s.downlink_blank_share)]));
  }
}

function addLongTable(card, heading, rows) {
  addTable(card, heading, rows.slice(0, ROWS_SHOWN));
  if (rows.length <= ROWS_SHOWN) return;
  const more = add(card, "details");
  add(more, "summary", "", `${rows.length - ROWS_SHOWN} more`);
  addTable(more, heading, rows.slice(ROWS_SHOWN));
}

// The worst served come first.
function addSites() {
  const grid = section("Sites");
  const trouble = (s) => 1 - s.on_time_share + s.refused_prb_share + s.downlink_blank_share;
  for (const { report } of runs) {
    const sites = [...(report.sites ?? [])].sort((a, b) => trouble(b) - trouble(a) || b.acked_mbps - a.acked_mbps);
    // As a sheet gives it: under TDD, of the uplink's own slots. Earlier releases gave only the network's share.
    const load = (s) => percent(s.offered_load / ((s.slot_share ?? report.uplink.slot_share) || 1));
    const rows = sites.map((s) => [s.name, s.carriers, load(s), `${s.acked_mbps.toFixed(1)} Mbit/s`,
      percent(s.on_time_share), percent(s.refused_prb_share), percent(s.downlink_blank_share)]);
    const heading = ["Site", "Carriers", "Uplink PRBs used", "Acknowledged", "On time", "PRBs refused", "Downlink blank"];
    addLongTable(add(grid, "section", comparing ? "card" : "card wide"), heading, rows);
  }
}

// Reports of earlier releases have none.
function addCells() {
  const withCells = runs.filter((run) => run.report.by_carrier);
  if (withCells.length === 0) return;
  const grid = section("Cells");
  const missed = (c) => c.missed / (c.attempts || 1);
  const trouble = (c) => missed(c) + c.refused_prb_share + c.downlink_blank_share + c.first_try_bler;
  const rough = (share) => `${+(100 * share).toPrecision(2)}%`;
  const heading = ["Site", "Cell", "Uplink PRBs used", "SNR, dB", "First tries failed", "PRBs refused", "Attempts missed",
    "Uplink Mbit/s", "Downlink PRBs used", "Slots blank", "Downlink Mbit/s"];
  for (const { name, report } of withCells) {
    const rows = [...report.by_carrier].sort((a, b) => trouble(b) - trouble(a)).map((c) => [c.site, c.cell,
      rough(c.ul_prb_util), c.snr_db?.toFixed(1) ?? "not known", rough(c.first_try_bler), rough(c.refused_prb_share),
      rough(missed(c)), c.uplink_mbps.toFixed(1), rough(c.dl_prb_util), rough(c.downlink_blank_share), c.downlink_mbps.toFixed(1)]);
    const card = add(grid, "section", "card wide cells");
    if (comparing) add(card, "span", "run-name", name);
    add(card, "p", "note", "Those that lose the most to errors, refusals, misses and blank slots come first.");
    const filter = Object.assign(add(card, "input"), { type: "search", placeholder: "Find a site or cell", ariaLabel: "Find a site or cell" });
    const found = add(card, "div");
    const show = () => {
      const wanted = filter.value.trim().toLowerCase();
      found.replaceChildren();
      addLongTable(found, heading, rows.filter(([site, cell]) => `${site} ${cell}`.toLowerCase().includes(wanted)));
    };
    filter.addEventListener("input", show);
    show();
  }
}

function addFailovers() {
  const count = Math.max(...runs.map((run) => run.report.failovers.length));
  if (count === 0) return;
  const panels = Array.from({ length: count }, (_, index) => failoverPanel(index));
  const grid = section("Failovers");
  for (const panel of panels.splice(0, FAILOVERS_SHOWN)) addPanel(grid, panel);
  if (panels.length === 0) return;
  const more = add(document.querySelector("main"), "details");
  add(more, "summary", "", `${panels.length} more`);
  const rest = add(more, "div", "grid");
  more.addEventListener("toggle", () => panels.forEach((panel) => addPanel(rest, panel)), { once: true });
}

function addFigures() {
  const grid = section("Figures");
  const half = Math.ceil(figures.length / 2);
  for (const rows of [figures.slice(0, half), figures.slice(half)]) {
    addTable(add(grid, "section", "card"), comparing ? ["", ...runs.map((run) => run.name)] : [], rows);
  }
}

document.title = `ranpool: ${runs.map((run) => run.name).join(" against ")}`;
const verdicts = section();
for (const run of runs) addVerdict(verdicts, run);
if (runs.every((run) => isComplete(run.report))) {
  for (const [title, panels] of Object.entries(PANELS)) {
    const grid = section(title);
    for (const panel of panels) addPanel(grid, panel);
  }
  addSurges();
  addFailovers();
  addSites();
  addCells();
}
addFigures();
document.body.dataset.charts = Object.keys(Chart.instances).length;
