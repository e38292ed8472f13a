// The panel of the selected router, link, SRLG or tunnel. Each loader returns {elements, highlight}.
import { fetchView } from "./api.js";
import {
  createElement, createIncompleteNotice, createMeter, createSection, createSelectionLink, createStateText, createTable,
  createText, formatBandwidth, formatDelay, formatTime,
} from "./elements.js";
import { formatSelectionUrl } from "./location.js";
import { MEASURES } from "./network.js";
import { loadTunnelRecords } from "./records.js";
import { CUSTOMER_PREFIX, fetchTunnels, loadMatches } from "./search.js";
import { loadFailures } from "./timeline.js";

export const NO_HIGHLIGHT = { routers: [], links: [], isDashed: false };

const BANDWIDTH_CONSTRAINTS = ["insufficient_bandwidth", "exceeds_capacity", "congested", "preempted"];

function getEntry(entries, kind, name) {
  if (!entries.has(name)) {
    throw new Error(`The network has no ${kind} of this name.`);
  }
  return entries.get(name);
}

/** Maps each link of `path` to the router at which a tunnel from `headEnd` enters it. */
function findEntryRouters(headEnd, path, network) {
  const entryRouters = new Map();
  let router = headEnd;
  for (const name of path) {
    const { a, b } = network.links.get(name) ?? {};
    entryRouters.set(name, router);
    router = router === a ? b : router === b ? a : null;
  }
  return entryRouters;
}

/** A link's meter shows its direction from `getOrigin(name)`, or without that function its fuller one. */
function createLinkSection(title, names, network, getOrigin) {
  return createSection(title, names, (name) => {
    const { state = "unknown", directions = [] } = network.links.get(name) ?? {};
    const shown = directions.filter(({ from }) => !getOrigin || from === getOrigin(name));
    const hasMeter = state === "up" && shown.length > 0;
    const congestion = hasMeter && shown.some(({ congested }) => congested) ? [createText("warning", " congested")] : [];
    return [
      createElement("span", {}, createSelectionLink("link", name), ...congestion),
      hasMeter ? createMeter(Math.max(...shown.map(MEASURES.reserved))) : createStateText(state),
    ];
  });
}

function describeBlockingLink({ link, from, constraint, ...bandwidths }, network) {
  if (BANDWIDTH_CONSTRAINTS.includes(constraint)) {
    const [requested, available] = [bandwidths.requested_mbps, bandwidths.available_mbps].map(formatBandwidth);
    return `${constraint}: ${requested} requested, ${available} available`;
  }
  const direction = network.links.get(link)?.directions.find((candidate) => candidate.from === from);
  return constraint === "max_delay" && direction ? `${constraint}: adds ${formatDelay(direction.delay_us)}` : constraint;
}

function createReasonElements({ code, message, blocking_links: blockingLinks }, network, title = "Reason") {
  return [
    createElement("h3", {}, title),
    createElement("p", {}, createText("down", code), ` ${message}`),
    ...createSection("Blocking links", blockingLinks, (link) => [
      createSelectionLink("link", link.link),
      describeBlockingLink(link, network),
    ]),
  ];
}

function createHistory(history) {
  const createEntry = ({ state, cause, message, time_unix_us: time }) => {
    const timeText = createText("muted", formatTime(time / 1000));
    const title = createElement("p", {}, createStateText(state), ` ${cause} `, timeText);
    return createElement("li", {}, title, createElement("p", { className: "muted" }, message));
  };
  return createElement("ol", { className: "history" }, ...history.map(createEntry).reverse());
}

async function loadTunnel(reference, { network }, signal) {
  const [headEnd, name = ""] = reference.split(/\/(.*)/);
  const { status, error } = getEntry(network.routers, "router", headEnd);
  if (!status) {
    throw new Error(`The state is unknown, because ${headEnd} gives no status: ${error}`);
  }
  const pendingRecords = loadTunnelRecords(headEnd, name, signal);
  const tunnel = await fetchView(signal, "routers", headEnd, "tunnels", name).catch(async (failure) =>
    (failure.status === 404 && (await pendingRecords).hasExisted ? null : Promise.reject(failure)));
  const { elements: records } = await pendingRecords;
  if (!tunnel) {
    return { elements: [createElement("p", { className: "warning" }, "The tunnel was deleted."), ...records] };
  }
  const isUp = tunnel.state === "up";
  const path = isUp ? tunnel.path : tunnel.last_path;
  const entryRouters = findEntryRouters(headEnd, path, network);
  const standbyPath = tunnel.standby_path ?? [];
  const standbyEntryRouters = findEntryRouters(headEnd, standbyPath, network);
  const standbyText = standbyPath.length > 0
    ? createText("up", `ready, ${formatDelay(tunnel.standby_delay_us)}`)
    : createText("warning", "missing");
  const partner = tunnel.diverse_from && `${headEnd}/${tunnel.diverse_from}`;
  return {
    highlight: { routers: [headEnd, tunnel.tail_end], links: path, standbyLinks: standbyPath, isDashed: !isUp },
    elements: [
      createElement("p", { id: "description" }, tunnel.description ?? ""),
      createTable([
        ["State", createStateText(tunnel.state)],
        ...(tunnel.customer ? [["Customer", createSelectionLink("search", CUSTOMER_PREFIX + tunnel.customer, tunnel.customer)]] : []),
        ["Tail-end", createSelectionLink("router", tunnel.tail_end)],
        ["Bandwidth", `${formatBandwidth(tunnel.bandwidth_mbps)} at priority ${tunnel.priority}`],
        ...(isUp ? [["Delay", formatDelay(tunnel.path_delay_us)]] : []),
        ...(tunnel.protection === "standby" ? [["Standby", standbyText]] : []),
        ...(Number.isFinite(tunnel.max_delay_us) ? [["Delay bound", formatDelay(tunnel.max_delay_us)]] : []),
        ...(partner ? [["Diverse from", createSelectionLink("tunnel", partner)]] : []),
        ...(tunnel.achieved_diversity ? [["Diversity", tunnel.achieved_diversity]] : []),
      ]),
      ...(tunnel.reason ? createReasonElements(tunnel.reason, network) : []),
      ...createLinkSection(isUp ? "Path" : "Last path", path, network, (link) => entryRouters.get(link)),
      ...(tunnel.standby_reason ? createReasonElements(tunnel.standby_reason, network, "No standby path") : []),
      ...createLinkSection("Standby path", standbyPath, network, (link) => standbyEntryRouters.get(link)),
      createElement("h3", {}, "History"),
      createHistory(tunnel.history),
      ...records,
    ],
  };
}

async function loadRouter(name, { network }, signal) {
  const { status, error, links } = getEntry(network.routers, "router", name);
  const highlight = { ...NO_HIGHLIGHT, routers: [name] };
  if (!status) {
    const linkNames = [...network.links.values()].filter(({ a, b }) => [a, b].includes(name)).map((link) => link.name);
    return {
      highlight,
      elements: [createElement("p", { className: "down" }, error), ...createLinkSection("Links", linkNames, network)],
    };
  }
  const isDrained = network.drains.some((drain) => drain.kind === "router" && drain.name === name);
  const { tunnels, errors } = await fetchTunnels([name], signal);
  tunnels.sort((first, second) => first.state.localeCompare(second.state) || first.name.localeCompare(second.name));
  return {
    highlight,
    elements: [
      ...createIncompleteNotice([
        ...(error ? [`its links could not be read (${error})`] : []),
        ...[...errors.values()].map((message) => `its tunnels could not be read (${message})`),
      ]),
      createTable([
        ["State", status.ready ? createText("up", "ready") : createText("warning", status.not_ready_reason)],
        ...(isDrained ? [["Drain", createText("warning", "drained")]] : []),
        ["Topology", status.topology_digest],
        ["Database", status.database_digest],
      ]),
      ...createSection("Replicas", status.replicas, (replica) => [
        createSelectionLink("router", replica.name),
        replica.connected ? createStateText(replica.caught_up ? "up" : "catching up") : createStateText("down"),
      ]),
      ...createLinkSection("Links", links.map((link) => link.name), network, () => name),
      ...createSection("Tunnels", tunnels, (tunnel) => [
        createSelectionLink("tunnel", `${name}/${tunnel.name}`, tunnel.name),
        tunnel.tail_end,
        createText("nowrap", formatBandwidth(tunnel.bandwidth_mbps)),
        createStateText(tunnel.state),
      ]),
    ],
  };
}

async function loadDirection({ name, from }, signal) {
  const { links } = await fetchView(signal, "routers", from, "links");
  const view = getEntry(new Map(links.map((link) => [link.name, link])), "link", name);
  const reservations = view.reservations.sort((first, second) => second.bandwidth_mbps - first.bandwidth_mbps);
  return [
    createElement("h3", {}, "From ", createSelectionLink("router", from),
      createText("warning", view.congested ? " congested" : "")),
    createTable([
      [
        `${formatBandwidth(view.reserved_mbps)} of ${formatBandwidth(view.reservable_mbps)} reserved`,
        createMeter(MEASURES.reserved(view)),
      ],
      [`${formatBandwidth(view.load_mbps)} of load`, createMeter(MEASURES.load(view))],
    ]),
    createTable(reservations, (reservation) => [
      createSelectionLink("tunnel", `${reservation.head_end}/${reservation.tunnel}`),
      formatBandwidth(reservation.bandwidth_mbps),
    ], 15, `From ${from}`),
  ];
}

async function loadLink(name, { network }, signal) {
  const { a, b, state, srlgs, directions, parallelNames } = getEntry(network.links, "link", name);
  const unreadEnds = [a, b].filter((end) => network.routers.get(end)?.error !== undefined);
  return {
    highlight: { routers: [a, b], links: [name], isDashed: state === "down" },
    elements: [
      ...createIncompleteNotice(unreadEnds.map((end) => `the direction from ${end} could not be read`)),
      createTable([
        ["State", createStateText(state)],
        ...srlgs.map((srlg) => ["SRLG", createSelectionLink("srlg", srlg)]),
      ]),
      ...createLinkSection("Parallel links", parallelNames.filter((other) => other !== name), network),
      ...(await Promise.all(directions.map((direction) => loadDirection(direction, signal)))).flat(),
    ],
  };
}

async function loadSrlg(name, { network }) {
  const links = getEntry(network.srlgs, "SRLG", name).map((link) => link.name);
  return { highlight: { ...NO_HIGHLIGHT, links }, elements: createLinkSection("Links", links, network) };
}

/** A reference that names no tunnel may be a part of one. */
function loadTunnelOrMatches(...parameters) {
  return loadTunnel(...parameters).catch((error) =>
    [400, 404].includes(error.status) ? loadMatches(...parameters) : Promise.reject(error),
  );
}

const LOADERS = {
  tunnel: loadTunnelOrMatches, router: loadRouter, link: loadLink, srlg: loadSrlg, search: loadMatches,
  failures: loadFailures,
};

function createPanel({ kind, name }, elements, highlight = NO_HIGHLIGHT, time = null, dataTime = time) {
  const closeLink = createElement("a", { href: formatSelectionUrl(null), ariaLabel: "Close" }, "×");
  const footer = time === null ? [] : [createElement("p", { className: "muted data-time" }, `As of ${formatTime(Math.min(time, dataTime))}`)];
  const title = kind === "failures" ? "Failures of the last day" : name;
  return { elements: [createElement("h2", {}, title, closeLink), ...elements, ...footer], highlight, time };
}

export function createLoadingDetails(selection) {
  return createPanel(selection, [createElement("p", { className: "muted" }, "Loading…")]);
}

/** Returns {elements, highlight, time}, where `time` is that of the oldest data. A failure becomes a message. */
export function loadDetails(selection, scene, signal) {
  const { time } = scene.network; // Every loader reads it. One that fetches older data returns `dataTime`.
  return LOADERS[selection.kind](selection.name, scene, signal).then(
    ({ elements, highlight, dataTime }) => createPanel(selection, elements, highlight, time, dataTime),
    (error) => createPanel(selection, [createElement("p", { className: "down" }, error.message)], NO_HIGHLIGHT, time),
  );
}
