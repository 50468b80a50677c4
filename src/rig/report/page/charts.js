"use strict";
// The panels. Each `chart` turns one run into a Chart.js configuration, or into a sentence if there is nothing
// to draw.

// Okabe and Ito's colours, which stay apart for colour-blind readers.
const COLOUR = { blue: "#0072b2", sky: "#56b4e9", green: "#009e73", orange: "#e69f00", red: "#d55e00", grey: "#6b7480" };

const CAUSES = {
  rig: "Rig ran late",
  site_down: "Site down",
  clock: "Clock",
  link: "Link",
  server_down: "Pool: server down",
  server_stall: "Pool: server stalled",
  no_grant: "Pool: no grant came",
  pool: "Pool: too slow",
};
const STAGES = {
  send: "Samples leave the site",
  link_and_decode: "Link, queue and decoding",
  copy: "Copy to a second server",
  ack: "ACK returns",
};

const whole = (value) => Math.round(value).toLocaleString("en-US");

Chart.defaults.animation = false;
Chart.defaults.maintainAspectRatio = false;
Chart.defaults.locale = "en-US";
Chart.defaults.plugins.legend.position = "bottom";
Chart.defaults.plugins.legend.labels.boxWidth = 14;

// Shades a run's events behind a chart whose x axis is air time, and names those that have room.
const eventMarks = (marks) => ({
  id: "eventMarks",
  beforeDatasetsDraw({ ctx, chartArea: area, scales }) {
    const rowEnds = [0, 0];
    ctx.save();
    ctx.font = "11px sans-serif";
    let shadedTo = 0; // Overlapping events are shaded once, or many would add up to black.
    for (const mark of [...marks].sort((a, b) => a.from_s - b.from_s)) {
      const [from, to] = [mark.from_s, mark.to_s].map((s) => Math.min(scales.x.getPixelForValue(s), area.right));
      ctx.fillStyle = "#1c25300d";
      const unshaded = Math.max(from, shadedTo);
      shadedTo = Math.max(unshaded, to);
      ctx.fillRect(unshaded, area.top, shadedTo - unshaded, area.height);
      ctx.fillStyle = COLOUR.grey;
      ctx.fillRect(from, area.top, 1, area.height);
      const width = ctx.measureText(mark.label).width;
      const left = Math.min(from, area.right - width);
      const row = rowEnds.findIndex((end) => end <= left);
      if (row < 0) continue;
      rowEnds[row] = left + width + 8;
      ctx.fillText(mark.label, left, area.top - 4 - 12 * row);
    }
    ctx.restore();
  },
});

const axis = (text, more = {}) => ({ type: "linear", beginAtZero: true, title: { display: true, text }, ...more });

const line = (label, colour, data, more = {}) => ({
  label, data, borderColor: colour, backgroundColor: colour, borderWidth: 1.5, pointRadius: 0, ...more,
});

const limitLine = (label, data) => line(label, COLOUR.red, data, { borderDash: [6, 4], backgroundColor: "white" });

const lines = (datasets, x, y) => ({
  type: "line",
  data: { datasets },
  options: { interaction: { mode: "nearest", axis: "x", intersect: false }, scales: { x, y } },
});

const bars = (labels, datasets, value, indexAxis = "y") => ({
  type: "bar",
  data: { labels, datasets: datasets.map((set) => ({ maxBarThickness: 48, ...set })) },
  options: {
    indexAxis,
    scales: { [indexAxis === "y" ? "x" : "y"]: value, [indexAxis]: { grid: { display: false } } },
    plugins: { legend: { display: datasets.length > 1 } },
  },
});

// `series` is rows of [key in the timeline, label, colour].
function overTime({ report, charts }, series, unit, { scale = 1, limit, y } = {}) {
  const { timeline, marks } = charts;
  const times = [...timeline.t_s, report.duration_s];
  const steps = (values) => times.map((x, i) => ({ x, y: scale * (values[i] ?? values[i - 1]) }));
  const datasets = series
    .filter(([key]) => key in timeline)
    .map(([key, label, colour]) => line(label, colour, steps(timeline[key]), { stepped: true }));
  if (datasets.length === 0) return "This was not recorded.";
  if (limit) datasets.push(limitLine(limit.label, [0, report.duration_s].map((x) => ({ x, y: limit.value }))));
  const config = lines(datasets, axis("air time, s", { max: report.duration_s }), axis(unit, y));
  config.options.layout = { padding: { top: marks.length > 0 ? 26 : 0 } };
  return { ...config, plugins: [eventMarks(marks)] };
}

// A limit far above the data would flatten it, and is named in the panel's note instead.
const limitIfNear = (label, value, peak) => (peak > value / 4 ? { label, value } : undefined);

const PANELS = {
  "Load": [
    {
      title: "Uplink work asked for, admitted and refused",
      note: () => "Retransmissions included. A refused block costs neither link nor core, and asks again.",
      chart: (run) => overTime(run, [["admitted", "Admitted", COLOUR.blue], ["refused", "Refused", COLOUR.orange],
        ["unanswered", "No server answered", COLOUR.red], ["planned", "Asked for", COLOUR.grey]], "% of all PRBs", { scale: 100 }),
    },
    {
      title: "Missed and blank slots",
      note: ({ charts }) => `Carrier-slots in each ${whole(1000 * charts.step_s)} ms.`,
      chart: (run) => overTime(run, [["missed_slots", "Uplink missed", COLOUR.red],
        ["rig_late_slots", "Missed while the rig ran late", COLOUR.grey],
        ["blank_slots", "Downlink blank", COLOUR.sky]], "slots", { y: { ticks: { precision: 0 } } }),
    },
  ],
  "Latency": [
    {
      title: "Verdicts against the deadline",
      note: ({ report: { uplink: { latency_us: us } } }) =>
        `p50 ${whole(us.p50)} µs, p99 ${whole(us.p99)}, p99.9 ${whole(us.p999)}. What is left at the deadline was missed.`,
      chart: ({ report, charts }) => {
        const tail = charts.latency_tail.filter(([, share]) => share > 0).map(([x, y]) => ({ x, y }));
        if (tail.length === 0) return "No attempt was admitted.";
        const floor = 10 ** Math.floor(Math.log10(Math.min(tail[tail.length - 1].y, 1e-4)));
        const deadline = report.uplink.deadline_us;
        const decade = (value) => Math.abs(Math.log10(value) - Math.round(Math.log10(value))) < 1e-6;
        return lines(
          [line("Still waiting", COLOUR.blue, tail), limitLine("Deadline", [floor, 1].map((y) => ({ x: deadline, y })))],
          axis("µs after the end of the slot", { max: Math.round(1.1 * deadline) }),
          { type: "logarithmic", min: floor, max: 1, title: { display: true, text: "of admitted attempts" },
            afterBuildTicks: (scale) => { scale.ticks = scale.ticks.filter((tick) => decade(tick.value)); },
            ticks: { callback: (value) => `${+(100 * value).toPrecision(1)}%` } });
      },
    },
    {
      title: "Where the time went",
      note: () => "Acknowledged attempts. Each stage starts at the mean end of the one before.",
      chart: ({ report: { uplink } }) => {
        if (uplink.acked === 0) return "No attempt was acknowledged.";
        let start = 0;
        const stages = Object.keys(STAGES).map((key) => {
          const stage = { ...uplink.stages_us[key], start };
          start += stage.mean;
          return stage;
        });
        const spans = (label, backgroundColor, key) => ({
          label, backgroundColor, data: stages.map((s) => [s.start, s.start + s[key]].map(Math.round)),
        });
        return bars(Object.values(STAGES), [spans("Mean", COLOUR.blue, "mean"), spans("p99", COLOUR.sky, "p99")],
          axis("µs after the end of the slot", { suggestedMax: uplink.deadline_us }));
      },
    },
    {
      title: "What made slots miss",
      note: () => "The likely cause, from what else happened between the slot's plan and its deadline.",
      chart: ({ report: { uplink } }) => {
        if (uplink.slots_on_time === uplink.slots_admitted) return "No admitted slot was missed.";
        const counts = Object.keys(CAUSES).map((key) => uplink.missed_slots_by_cause[key]);
        return bars(Object.values(CAUSES).map((label, i) => `${label} (${whole(counts[i])})`),
          [{ label: "Slots", backgroundColor: COLOUR.red, data: counts }], axis("carrier-slots", { ticks: { precision: 0 } }));
      },
    },
    {
      title: "Switch queue",
      note: ({ report, charts }) => `Peaks in front of the shared link. The buffer is ${whole(charts.buffer_kb)} kB, ` +
        `and ${whole(report.fronthaul.dropped)} packets were dropped.`,
      chart: (run) => overTime(run, [["queue_kb", "Queue", COLOUR.blue]], "kB",
        { limit: limitIfNear("Buffer", run.charts.buffer_kb, run.report.fronthaul.peak_queue_kb) }),
    },
  ],
  "Cores and link": [
    {
      title: "Core use by server",
      note: () => "Time that was not idle polling, over the length of the traffic.",
      chart: ({ charts: { server_busy: busy } }) => busy.length === 0 ? "This was not recorded." : bars(
        busy.map((_, i) => `server-${i}`),
        [{ label: "Busy, %", backgroundColor: COLOUR.blue, data: busy.map((share) => 100 * share) }],
        axis("% of its cores", { suggestedMax: 100 }), "x"),
    },
    {
      title: "Core use over time",
      note: () => "Useful work is the cost table's time for the uplink attempts that were decoded on time.",
      chart: (run) => overTime(run, [["busy", "Busy", COLOUR.blue], ["useful", "Useful decoding", COLOUR.green]],
        "% of pool cores", { scale: 100, y: { suggestedMax: 100 } }),
    },
    {
      title: "Shared link, uplink",
      note: ({ charts }) => `It can carry ${+charts.link_gbps.toPrecision(4)} Gbit/s, counting only uplink slots.`,
      chart: (run) => overTime(run, [["uplink_gbps", "Carried", COLOUR.blue]], "Gbit/s",
        { limit: limitIfNear("Capacity", run.charts.link_gbps, Math.max(...run.charts.timeline.uplink_gbps ?? [])) }),
    },
    {
      title: "Payload",
      note: ({ report }) => `${whole(report.payload_mbps_per_core)} Mbit/s for each pool core, both directions together.`,
      chart: (run) => overTime(run, [["acked_gbps", "Uplink acknowledged", COLOUR.blue],
        ["aired_gbps", "Downlink aired", COLOUR.green]], "Gbit/s"),
    },
  ],
};

const failoverPanel = (index) => ({
  title: `Failover ${index + 1}`,
  note: ({ report }) => {
    const kill = report.failovers[index];
    if (!kill) return "";
    const never = kill.never_queued_blocks > 0 ? ` (${whole(kill.never_queued_blocks)} never)` : "";
    return `${kill.node} at ${kill.at_s.toFixed(3)} s. ${whole(kill.on_time_blocks)} of ${whole(kill.in_flight_blocks)} ` +
      `code blocks on time, reassigned in ${whole(kill.reassign_us)} µs${never}, ${whole(kill.soft_buffers_kept)} of ` +
      `${whole(kill.soft_buffers)} soft buffers kept, ${kill.blank_slots_per_carrier.toFixed(2)} blank slots a carrier. ` +
      "A block needs no survivor if its verdict was already on the fibre.";
  },
  chart: ({ report, charts }) => {
    const kill = charts.failovers[index];
    if (!kill) return "This run had no such failover.";
    const inFlight = report.failovers[index].in_flight_blocks;
    if (inFlight === 0) return "Nothing was in flight.";
    const steps = Math.min(kill.queued.length,
      Math.max(40, ...kill.queued.map((queued, i) => (queued + kill.verdicts[i] > 0 ? i + 10 : 0))));
    const running = (counts, sum = 0) =>
      counts.slice(0, steps).map((count, i) => ({ x: i * charts.failover_step_us, y: (sum += count) }));
    const end = (steps - 1) * charts.failover_step_us;
    return lines(
      [line("Queued on a survivor", COLOUR.blue, running(kill.queued), { stepped: true }),
        line("Verdict at the site", COLOUR.green, running(kill.verdicts), { stepped: true }),
        limitLine("In flight", [0, end].map((x) => ({ x, y: inFlight })))],
      axis("µs after the server's last act", { max: end }), axis("code blocks", { ticks: { precision: 0 } }));
  },
});
