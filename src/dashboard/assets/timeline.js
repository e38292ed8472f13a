// The last day's failures: a time axis, and each failure's restoration curve.
import { fetchView } from "./api.js";
import {
  createElement, createIncompleteNotice, createSelectionLink, createTable, createText, formatBandwidth, formatCount,
  formatDuration, formatTime,
} from "./elements.js";
import { formatSelectionUrl } from "./location.js";

/** The name of the selection that shows every failure. Any other is the start of one, in Unix microseconds. */
export const ALL_FAILURES = "day";

const MAX_ROW_COUNT = 10;
const MAX_NAME_COUNT = 3;
const HOUR_US = 3600e6;
const MAX_START_SHIFT_US = 2e6; // A failure's start becomes more exact as the routers learn of it.
const PLOT = { width: 320, left: 40, right: 314, top: 8 };

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

function createLabel(x, y, anchor, text) {
  return createShape("text", { x, y, "text-anchor": anchor }, text);
}

function describeSize({ tunnel_count: count, bandwidth_mbps: mbps }) {
  return `${formatCount(count)} ${count === 1 ? "tunnel" : "tunnels"}, ${formatBandwidth(mbps)}`;
}

/** A mark's height grows with the logarithm of its tunnels. */
function createAxis({ failures, from_unix_us: from, to_unix_us: to }, selected) {
  const [left, baseline] = [6, 44];
  const getX = (time) => (left + (PLOT.right - left) * Math.max(time - from, 0) / (to - from)).toFixed(1);
  const maxCount = Math.max(...failures.map((failure) => failure.tunnel_count), 10);
  const marks = failures.map((failure) => {
    const height = 8 + 32 * Math.log(failure.tunnel_count) / Math.log(maxCount);
    return createShape("a", { href: formatSelectionUrl({ kind: "failures", name: failure.start_unix_us }) },
      createShape("title", {}, `${formatTime(failure.start_unix_us / 1000)}: ${describeSize(failure)}`),
      createShape("rect", {
        class: failure === selected ? "mark selected" : "mark",
        x: getX(failure.start_unix_us) - 2, y: baseline - height, width: 4, height,
      }));
  });
  const ticks = [];
  for (let time = Math.ceil((from + HOUR_US) / (6 * HOUR_US)) * 6 * HOUR_US; time < to - HOUR_US; time += 6 * HOUR_US) {
    ticks.push(createShape("path", { class: "axis", d: `M${getX(time)},${baseline}v4` }),
      createLabel(getX(time), baseline + 15, "middle", formatTime(time / 1000).slice(11, 16)));
  }
  return createShape("svg", { id: "timeline", viewBox: `0 0 ${PLOT.width} 62`, "aria-label": "Failures of the last day" },
    createShape("path", { class: "axis", d: `M${left},${baseline}H${PLOT.right}` }), ...ticks, ...marks);
}

/** The share of the failure's tunnels that are up again. Time is logarithmic, so a slow tail hides no repair. */
function createCurve({ curve, tunnel_count: count, start_unix_us: start, end_unix_us: end }, now) {
  const bottom = 62;
  const lastUs = Math.max(end === null ? now - start : curve.at(-1).elapsed_us, 10_000);
  const [firstDecade, lastDecade] = [3, Math.ceil(Math.log10(lastUs))]; // From 1 ms.
  const getX = (elapsedUs) => (PLOT.left + (PLOT.right - PLOT.left) *
    Math.max(Math.log10(elapsedUs) - firstDecade, 0) / (lastDecade - firstDecade)).toFixed(1);
  const getY = (downCount) => (PLOT.top + (bottom - PLOT.top) * downCount / count).toFixed(1);
  const steps = curve.map((point) => `H${getX(Math.max(point.elapsed_us, 1))}V${getY(point.down_tunnel_count)}`);
  const ticks = [];
  for (let decade = firstDecade; decade <= lastDecade; decade += Math.ceil((lastDecade - firstDecade) / 5)) {
    const label = decade < 6 ? `${10 ** (decade - 3)} ms` : `${formatCount(10 ** (decade - 6))} s`;
    ticks.push(createShape("path", { class: "grid", d: `M${getX(10 ** decade)},${PLOT.top}V${bottom}` }),
      createLabel(getX(10 ** decade), bottom + 13, decade === lastDecade ? "end" : "middle", label));
  }
  return createShape("svg", { class: "curve", viewBox: `0 0 ${PLOT.width} 78`, role: "img", "aria-label": "Restored tunnels" },
    ...ticks, createShape("path", { class: "grid", d: `M${PLOT.left},${PLOT.top}H${PLOT.right}` }),
    createShape("path", { class: "axis", d: `M${PLOT.left},${bottom}H${PLOT.right}` }),
    createLabel(PLOT.left - 4, PLOT.top + 4, "end", "all up"), createLabel(PLOT.left - 4, bottom, "end", "none"),
    createShape("path", { class: "line", d: `M${PLOT.left},${bottom}${steps.join("")}H${end === null ? getX(lastUs) : PLOT.right}` }));
}

function createNameLinks(kind, names) {
  const links = names.slice(0, MAX_NAME_COUNT).flatMap((name) => [createSelectionLink(kind, name), " "]);
  return names.length > MAX_NAME_COUNT ? [...links, `and ${formatCount(names.length - MAX_NAME_COUNT)} more `] : links;
}

/** The failure of one link shows no more than that, so only an SRLG without other links heads it. */
function createFailedElements({ cause, routers, srlgs, links, head_ends: headEnds }, network) {
  const failedSrlgs = srlgs.filter((name) => links.length > 1 || network.srlgs.get(name)?.length === 1);
  const otherSrlgs = srlgs.filter((name) => !failedSrlgs.includes(name));
  return [
    ...createNameLinks("router", cause === "head_end_down" ? headEnds : routers),
    ...createNameLinks("srlg", failedSrlgs),
    ...createNameLinks("link", links),
    ...(otherSrlgs.length > 0 ? [createText("muted", "in "), ...createNameLinks("srlg", otherSrlgs)] : []),
  ];
}

function createFailureCells(failure, now, network) {
  const { start_unix_us: start, down_tunnel_count: downCount, deleted_tunnel_count: deletedCount } = failure;
  const longest = downCount === 0 && failure.median_us !== null ? failure.curve.at(-1).elapsed_us : null;
  const times = [["median", failure.median_us], ["p99", failure.p99_us], ["longest", longest]]
    .filter(([, time]) => time !== null).map(([title, time]) => `${title} ${formatDuration(time)}`);
  const cause = failure.routers.length > 0 ? "router failure" : failure.cause;
  return [createElement("div", { className: "failure" },
    createElement("p", {}, createSelectionLink("failures", start, formatTime(start / 1000)), ` ${cause}`),
    createElement("p", {}, ...createFailedElements(failure, network)),
    createElement("p", { className: "muted" }, describeSize(failure),
      createText("down", downCount > 0 ? ` · ${formatCount(downCount)} still down` : ""),
      deletedCount > 0 ? ` · ${formatCount(deletedCount)} deleted while down` : ""),
    createElement("p", { className: "muted" }, times.join(" · ")),
    createCurve(failure, now))];
}

function describeGaps({ unanswered, truncated, unrecorded, omitted_count: omittedCount }) {
  const describeRouters = (names, text) =>
    names.length === 0 ? [] : [`${names.length === 1 ? names[0] : `${formatCount(names.length)} head-ends`} ${text}`];
  return [
    ...describeRouters(unanswered, "did not answer"),
    ...describeRouters(truncated, "had more outages than are shown"),
    ...describeRouters(unrecorded, "recorded only a part of the day"),
    ...(omittedCount > 0 ? [`${formatCount(omittedCount)} older failures are left out`] : []),
  ];
}

function findFailure(failures, start) {
  const getDistance = (failure) => Math.abs(failure.start_unix_us - start);
  return failures.filter((failure) => getDistance(failure) <= MAX_START_SHIFT_US)
    .sort((first, second) => getDistance(first) - getDistance(second))[0];
}

export async function loadFailures(name, scene, signal) {
  const timeline = await fetchView(signal, "failures");
  const selected = findFailure(timeline.failures, Number(name));
  const shown = selected ? [selected] : [...timeline.failures].reverse();
  const routers = selected?.cause === "head_end_down" ? selected.head_ends : selected?.routers ?? [];
  return {
    dataTime: timeline.to_unix_us / 1000,
    highlight: { routers, links: selected?.links ?? [], isDashed: true },
    elements: [
      ...createIncompleteNotice(describeGaps(timeline)),
      createAxis(timeline, selected),
      ...(selected ? [createElement("p", {}, createSelectionLink("failures", ALL_FAILURES, "All failures"))] : []),
      shown.length === 0 ? createElement("p", { className: "muted" }, "No outage is recorded.")
        : createTable(shown, (failure) => createFailureCells(failure, timeline.to_unix_us, scene.network), MAX_ROW_COUNT, "Failures"),
    ],
  };
}
