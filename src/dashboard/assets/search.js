// Finds routers, links, SRLGs and tunnels by a part of their names, in any letter case.
import { fetchView } from "./api.js";
import { createElement, createSection, createSelectionLink, createStateText, formatBandwidth } from "./elements.js";

/** Lists the tunnels that are down. No name contains a colon. */
export const DOWN_QUERY = "state:down";

const MAX_MATCH_COUNT = 50;
const CONCURRENT_FETCH_COUNT = 3; // A browser has six connections, and the polling needs some.

/** An exact name selects its element. */
export function resolveQuery(name, network) {
  const [headEnd, tunnel] = name.split("/");
  if (tunnel && network?.routers.has(headEnd)) {
    return { kind: "tunnel", name };
  }
  const kinds = { link: network?.links, srlg: network?.srlgs, router: network?.routers };
  return { kind: Object.keys(kinds).find((kind) => kinds[kind]?.has(name)) ?? "search", name };
}

async function fetchTunnels(headEnds, signal) {
  const pending = [...headEnds];
  const tunnels = [];
  const fetchPending = async () => {
    while (pending.length > 0) {
      tunnels.push(...(await fetchView(signal, "routers", pending.pop().name, "tunnels")).tunnels);
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_FETCH_COUNT }, fetchPending));
  const references = tunnels.map((tunnel) => ({ ...tunnel, reference: `${tunnel.head_end}/${tunnel.name}` }));
  return references.sort((first, second) => first.reference.localeCompare(second.reference));
}

export async function loadMatches(query, { network, topology }, signal) {
  const isMatch = (name) => name?.toLowerCase().includes(query.toLowerCase());
  const sites = new Map(topology.routers.map(({ name, site }) => [name, site]));
  const routers = [...network.routers.keys()].filter((name) => isMatch(name) || isMatch(sites.get(name)));
  const links = [...network.links.keys()].filter(isMatch);
  const readyRouters = [...network.routers.values()].filter((router) => router.status?.ready);
  const countCandidates = (router) => (query === DOWN_QUERY ? router.status.down_tunnel_count : router.tunnelCount);
  const headEnds = readyRouters.filter(countCandidates);
  const tunnels = (await fetchTunnels(headEnds, signal)).filter((tunnel) =>
    query === DOWN_QUERY ? tunnel.state === "down" : isMatch(tunnel.reference),
  );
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
    elements.push(createElement("p", {}, "Nothing matches."));
  }
  elements.push(createElement("p", { className: "muted" }, `As of ${new Date().toLocaleTimeString()}`));
  if (readyRouters.length < network.routers.size) {
    elements.push(createElement("p", { className: "warning" }, "Without the tunnels of routers that are not ready."));
  }
  return { elements, highlight: { routers, links, isDashed: false } };
}
