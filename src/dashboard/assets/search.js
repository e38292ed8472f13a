// Finds routers, links, SRLGs and tunnels by a part of their names, in any letter case.
import { fetchView } from "./api.js";
import { createElement, createSection, createSelectionLink, createStateText, formatBandwidth } from "./elements.js";

/** Lists the tunnels that are down, at one head-end if its name follows. No name contains a colon. */
export const DOWN_QUERY = "state:down";

const MAX_MATCH_COUNT = 50;
const CONCURRENT_FETCH_COUNT = 3; // A browser has six connections, and the polling needs some.
const FETCH_TIMEOUT_MS = 15_000;

/** HEAD_END/NAME selects that tunnel. Any other name may be that of several elements. */
export function resolveQuery(name, network) {
  const [headEnd, tunnel] = name.split("/");
  return { kind: tunnel && network?.routers.has(headEnd) ? "tunnel" : "search", name };
}

/** Returns {tunnels, errors}. `errors` maps each of `headEnds` that could not be read to the cause. */
export async function fetchTunnels(headEnds, signal) {
  const pending = [...headEnds];
  const lists = [];
  const errors = new Map();
  const fetchPending = async () => {
    while (pending.length > 0) {
      const name = pending.pop();
      const fetchSignal = AbortSignal.any([signal, AbortSignal.timeout(FETCH_TIMEOUT_MS)]);
      await fetchView(fetchSignal, "routers", name, "tunnels").then(
        ({ tunnels }) => lists.push(tunnels),
        (error) => errors.set(name, error.message),
      );
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_FETCH_COUNT }, fetchPending));
  const tunnels = lists.flat().map((tunnel) => ({ ...tunnel, reference: `${tunnel.head_end}/${tunnel.name}` }));
  return { tunnels: tunnels.sort((first, second) => first.reference.localeCompare(second.reference)), errors };
}

export async function loadMatches(query, { network, topology }, signal) {
  const isMatch = (name) => name?.toLowerCase().includes(query.toLowerCase());
  const sites = new Map(topology.routers.map(({ name, site }) => [name, site]));
  const routers = [...network.routers.keys()].filter((name) => isMatch(name) || isMatch(sites.get(name)));
  const links = [...network.links.keys()].filter(isMatch);
  const [keyword, headEnd] = query.split(/\s+/);
  const isDownQuery = keyword.toLowerCase() === DOWN_QUERY;
  const isHeadEnd = ({ name }) =>
    name === headEnd || (!network.routers.has(headEnd) && name.toLowerCase() === headEnd.toLowerCase());
  const headEnds = [...network.routers.values()].filter((router) => !isDownQuery || !headEnd || isHeadEnd(router));
  const hasCandidates = ({ status, tunnelCount }) =>
    status && (!status.ready || (isDownQuery ? status.down_tunnel_count : tunnelCount) > 0);
  const result = await fetchTunnels(headEnds.filter(hasCandidates).map((router) => router.name), signal);
  const tunnels = result.tunnels.filter((tunnel) => (isDownQuery ? tunnel.state === "down" : isMatch(tunnel.reference)));
  const unreadNames = headEnds.filter(({ name, status }) => !status || result.errors.has(name)).map(({ name }) => name);
  const createList = (title, kind, names) =>
    createSection(title, names, (name) => [createSelectionLink(kind, name)], MAX_MATCH_COUNT);
  const createTunnelCells = ({ reference, bandwidth_mbps: mbps, state }) => [
    createSelectionLink("tunnel", reference), formatBandwidth(mbps), createStateText(state),
  ];
  const elements = [
    ...createList("Matching routers", "router", routers),
    ...createList("Matching links", "link", links),
    ...createList("Matching SRLGs", "srlg", [...network.srlgs.keys()].filter(isMatch)),
    ...createSection("Matching tunnels", tunnels, createTunnelCells, MAX_MATCH_COUNT),
  ];
  if (elements.length === 0) {
    elements.push(createElement("p", {}, headEnds.length > 0 ? "Nothing matches." : `There is no router ${headEnd}.`));
  }
  elements.push(createElement("p", { className: "muted" }, `As of ${new Date().toLocaleTimeString()}`));
  elements.push(...createList("Without the tunnels of these routers", "router", unreadNames));
  return { elements, highlight: { routers, links, isDashed: false } };
}
