// The totals in the header, and the lists of what needs attention.
import { createElement, createMeter, createSection, createSelectionLink, createText, formatCount } from "./elements.js";
import { findCuts, findDeadRouters, groupByDigest, listAnsweringRouters } from "./network.js";
import { DOWN_QUERY, STANDBY_QUERY } from "./search.js";
import { ALL_FAILURES } from "./timeline.js";

const MAX_ROW_COUNT = 20;
const FULLEST_DIRECTION_COUNT = 6;

function listDirections(network) {
  return [...network.links.values()].flatMap((link) => link.directions);
}

/** `coverage` is the share of the routers that the value includes. A partial value is never shown as good. */
function createTotal(id, title, className, content, coverage = 1) {
  const value =
    coverage === 0
      ? createElement("dd", { id, className: "muted" }, "unknown")
      : createElement("dd", { id, className: coverage < 1 && className === "up" ? "warning" : className }, content);
  if (coverage > 0 && coverage < 1) {
    value.append(createElement("small", {}, " incomplete"));
  }
  return createElement("div", {}, createElement("dt", {}, title), value);
}

/** A total with a shortfall links to the search for `query`. */
function createRatioTotal(id, title, count, total, coverage, { isLowerBound, query } = {}) {
  const text = `${formatCount(count)} / ${isLowerBound ? "at least " : ""}${formatCount(total)}`;
  const content = query && count < total ? createSelectionLink("search", query, text) : text;
  return createTotal(id, title, count === total ? "up" : "down", content, coverage);
}

export function createSummary(network) {
  const statuses = listAnsweringRouters(network).map((router) => router.status);
  const readyStatuses = statuses.filter((status) => status.ready);
  const routers = [...network.routers.values()];
  const getShare = (list) => list.length / (routers.length || 1);
  const coverage = getShare(statuses);
  const listCoverage = getShare(routers.filter((router) => !router.error));
  // A router that is not ready may report only a part of its tunnels.
  const tunnelCoverage = (coverage + getShare(readyStatuses)) / 2;
  const links = [...network.links.values()];
  const upLinkCount = links.filter((link) => ["up", "drained"].includes(link.state)).length;
  const linkCoverage = listCoverage === 0 || links.some((link) => link.state === "unknown") ? listCoverage : 1;
  const upTunnelCount = statuses.reduce((sum, status) => sum + status.up_tunnel_count, 0);
  const tunnelCount = routers.reduce((sum, router) => sum + router.tunnelCount, 0);
  const lacksTunnelCount = routers.some((router) => !router.hasTunnelCount);
  const congestedCount = listDirections(network).filter((direction) => direction.congested).length;
  const countAgreeing = (field) => groupByDigest(network, field)[0]?.length ?? 0;
  // Bandwidth records differ for as long as reservations keep changing, which is no fault.
  const [databaseClass, databaseText] =
    countAgreeing("database_digest") === statuses.length ? ["up", "equal"] : ["muted", "differ"];
  return [
    createRatioTotal("routers", "Routers ready", readyStatuses.length, network.routers.size),
    createRatioTotal("links", "Links up", upLinkCount, links.length, linkCoverage),
    createRatioTotal("tunnels", "Tunnels up", upTunnelCount, tunnelCount, tunnelCoverage,
      { isLowerBound: lacksTunnelCount, query: DOWN_QUERY }),
    createTotal("congested", "Congested", congestedCount > 0 ? "warning" : "up", formatCount(congestedCount),
      listCoverage),
    createRatioTotal("agreement", "Same topology", countAgreeing("topology_digest"), statuses.length, coverage),
    createTotal("databases", "Databases", databaseClass, databaseText, coverage),
  ];
}

export function createOverview(network, measure) {
  const createList = (title, kind, items, describeItem) =>
    createSection(title, items, (item) => [createSelectionLink(kind, item.name), describeItem(item)], MAX_ROW_COUNT);
  const routers = [...network.routers.values()];
  const failingHeadEnds = routers.filter((router) => router.status?.down_tunnel_count > 0);
  const unprotectedHeadEnds = routers.filter((router) => router.status?.missing_standby_count > 0);
  const drainedLinks = [...network.links.values()].filter((link) => link.state === "drained");
  const deadRouters = findDeadRouters(network);
  const unreadyRouters = routers.filter((router) =>
    router.status ? !router.status.ready : !router.isRefused && !deadRouters.includes(router),
  );
  const refusingRouters = routers.filter((router) => router.isRefused || (router.status && router.error));
  const describeCut = ({ links }) => {
    const unknownCount = links.filter((link) => link.state === "unknown").length;
    return createText("down", `${links.length - unknownCount} down${unknownCount ? `, ${unknownCount} unknown` : ""}`);
  };
  const cuts = findCuts(network);
  const directions = listDirections(network).sort((first, second) => measure(second) - measure(first));
  return [
    createElement("p", { id: "timeline-link" }, createSelectionLink("failures", ALL_FAILURES, "Failures of the last day")),
    ...createList("Dead routers", "router", deadRouters, () => createText("down", "no answer, links down")),
    ...createList("Routers not ready", "router", unreadyRouters, (router) =>
      router.status ? createText("warning", router.status.not_ready_reason) : createText("down", "no answer"),
    ),
    ...createList("Routers with API errors", "router", refusingRouters, (router) => createText("warning", router.error)),
    ...createList("Cut SRLGs", "srlg", cuts.srlgs, describeCut),
    ...createList("Down links", "link", cuts.links, () => createText("down", "down")),
    ...createList("Head-ends with down tunnels", "router", failingHeadEnds, (router) =>
      createSelectionLink("search", `${DOWN_QUERY} ${router.name}`, `${formatCount(router.status.down_tunnel_count)} down`),
    ),
    ...createList("Head-ends with missing standby paths", "router", unprotectedHeadEnds, ({ name, status }) =>
      createSelectionLink("search", `${STANDBY_QUERY} ${name}`, `${formatCount(status.missing_standby_count)} missing`),
    ),
    ...createList("Different topology", "router", groupByDigest(network, "topology_digest").slice(1).flat(), (router) =>
      createText("warning", `reaches ${formatCount(router.status.reachable_router_count)}`),
    ),
    ...createList("Congested directions", "link", directions.filter((direction) => direction.congested), (direction) =>
      createText("warning", `from ${direction.from}`),
    ),
    ...createSection("Drains", network.drains, ({ kind, name, isStale }) => [
      createSelectionLink(kind, name),
      isStale ? createText("warning", `${kind}, last known`) : kind,
    ]),
    ...createList("Drained links", "link", drainedLinks, () => ""),
    ...createList("Fullest directions", "link", directions.slice(0, FULLEST_DIRECTION_COUNT), (direction) =>
      createElement("span", {}, createMeter(measure(direction)), createText("muted", ` from ${direction.from}`)),
    ),
  ];
}
