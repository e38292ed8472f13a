// Finds routers, links, SRLGs and tunnels by a part of their names, customers or descriptions, in any letter case.
import { fetchView } from "./api.js";
import {
  createElement, createIncompleteNotice, createSection, createSelectionLink, createStateText, createText, formatBandwidth,
  formatCount,
} from "./elements.js";

/** Lists the tunnels that are down, at one head-end if its name follows. No name contains a colon. */
export const DOWN_QUERY = "state:down";
/** The same for the protected tunnels that have no standby path. */
export const STANDBY_QUERY = "standby:missing";

/** Precedes the whole name of a customer. */
export const CUSTOMER_PREFIX = "customer:";

const lacksStandby = (tunnel) => tunnel.protection === "standby" && tunnel.standby_path.length === 0;
const STATE_QUERIES = new Map([
  [DOWN_QUERY, { countField: "down_tunnel_count", isMatch: ({ state }) => state === "down" }],
  [STANDBY_QUERY, { countField: "missing_standby_count", isMatch: lacksStandby }],
]);

const MAX_MATCH_COUNT = 50;
const CONCURRENT_FETCH_COUNT = 3; // A browser has six connections, and the polling needs some.
const FETCH_TIMEOUT_MS = 15_000;
const NO_MATCH = Infinity;
// An equal site ranks between an equal name and a prefix. A customer or description ranks after every name.
const SITE_PENALTY = 0.5;
const DESCRIPTION_PENALTY = 4;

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

/** Returns how closely `text` matches `query`: 0 if it is equal, and NO_MATCH if it does not contain it. */
function computeMatchRank(query, text = "") {
  const [lowerQuery, lowerText] = [query.toLowerCase(), text.toLowerCase()];
  const conditions = [
    text === query, lowerText === lowerQuery, lowerText.startsWith(lowerQuery), lowerText.includes(lowerQuery),
  ];
  return conditions.includes(true) ? conditions.indexOf(true) : NO_MATCH;
}

/** Returns {items, bestRank}, with the items that match in the order of their ranks. */
function rankMatches(candidates, computeRank) {
  const matches = [...candidates].map((item) => ({ item, rank: computeRank(item) })).filter(({ rank }) => rank < NO_MATCH);
  matches.sort((first, second) => first.rank - second.rank);
  return { items: matches.map(({ item }) => item), bestRank: matches[0]?.rank ?? NO_MATCH };
}

function listHeadEnds(network, headEnd) {
  const isHeadEnd = ({ name }) =>
    name === headEnd || (!network.routers.has(headEnd) && name.toLowerCase() === headEnd.toLowerCase());
  return [...network.routers.values()].filter((router) => !headEnd || isHeadEnd(router));
}

function createNameList(title, kind, names) {
  return createSection(title, names, (name) => [createSelectionLink(kind, name)], MAX_MATCH_COUNT);
}

function createTunnelList(tunnels, query) {
  const createCells = ({ reference, customer, description, bandwidth_mbps: mbps, state }) => {
    const excerpt = [customer, computeMatchRank(query, description) < NO_MATCH && description]
      .filter(Boolean)
      .map((text) => createElement("p", { className: "muted" }, text));
    const title = createElement("div", {}, createSelectionLink("tunnel", reference), ...excerpt);
    return [title, createText("nowrap", formatBandwidth(mbps)), createStateText(state)];
  };
  return createSection("Matching tunnels", tunnels, createCells, MAX_MATCH_COUNT);
}

function describeGaps(unreadNames, unreadyNames) {
  const formatRouters = (names) => (names.length === 1 ? names[0] : `${formatCount(names.length)} routers`);
  return [
    ...(unreadNames.length > 0 ? [`the tunnels of ${formatRouters(unreadNames)} could not be read`] : []),
    ...(unreadyNames.length > 0 ? [`${formatRouters(unreadyNames)} may lack tunnels until ready`] : []),
  ];
}

export async function loadMatches(query, { network, topology }, signal) {
  const [keyword, headEnd] = query.split(/\s+/);
  const stateQuery = STATE_QUERIES.get(keyword.toLowerCase());
  const headEnds = listHeadEnds(network, stateQuery ? headEnd : undefined);
  if (headEnds.length === 0 && headEnd) {
    return { elements: [createElement("p", {}, `There is no router ${headEnd}.`)] };
  }
  const hasCandidates = ({ status, tunnelCount }) =>
    status && (!status.ready || (stateQuery ? status[stateQuery.countField] : tunnelCount) > 0);
  const result = await fetchTunnels(headEnds.filter(hasCandidates).map((router) => router.name), signal);
  const isUnread = ({ name, status }) => !status || result.errors.has(name);
  const unreadNames = headEnds.filter(isUnread).map(({ name }) => name);
  const unreadyNames = headEnds.filter((router) => !isUnread(router) && !router.status.ready).map(({ name }) => name);

  const rankName = (name) => computeMatchRank(query, name);
  const sites = new Map(topology.routers.map(({ name, site }) => [name, site]));
  const routers = rankMatches(network.routers.keys(), (name) =>
    Math.min(rankName(name), rankName(sites.get(name) ?? "") + SITE_PENALTY),
  );
  const links = rankMatches(network.links.keys(), rankName);
  const srlgs = rankMatches(network.srlgs.keys(), rankName);
  const rankTunnel = ({ name, reference, customer, description }) => Math.min(
    rankName(name), rankName(reference), Math.min(rankName(customer), rankName(description)) + DESCRIPTION_PENALTY,
  );
  const hasCustomer = ({ customer }) => (CUSTOMER_PREFIX + customer).toLowerCase() === query.toLowerCase();
  const isMatch = query.toLowerCase().startsWith(CUSTOMER_PREFIX) ? hasCustomer : stateQuery?.isMatch;
  const tunnels = rankMatches(result.tunnels, isMatch ? (tunnel) => (isMatch(tunnel) ? 0 : NO_MATCH) : rankTunnel);
  const sections = rankMatches([
    [routers.bestRank, createNameList("Matching routers", "router", routers.items)],
    [links.bestRank, createNameList("Matching links", "link", links.items)],
    [srlgs.bestRank, createNameList("Matching SRLGs", "srlg", srlgs.items)],
    [tunnels.bestRank, createTunnelList(tunnels.items, query)],
  ], ([rank]) => rank).items.flatMap(([, elements]) => elements);

  const gaps = describeGaps(unreadNames, unreadyNames);
  const emptyText = gaps.length > 0 ? "The rest has no match." : "Nothing matches.";
  return {
    highlight: { routers: routers.items, links: links.items, isDashed: false },
    elements: [
      ...createIncompleteNotice(gaps),
      ...(sections.length > 0 ? sections : [createElement("p", {}, emptyText)]),
      ...createNameList("Without the tunnels of these routers", "router", unreadNames),
    ],
  };
}
