// The page's model of the network, merged from the topology file and from what each router reports.

/** The ratios by which the map can color a link direction. */
export const MEASURES = {
  reserved: (direction) => direction.reserved_mbps / (direction.reservable_mbps || 1),
  load: (direction) => direction.load_mbps / direction.capacity_mbps,
  total: (direction) => (direction.reserved_mbps + direction.load_mbps) / direction.capacity_mbps,
};

function addToGroup(groups, key, value) {
  if (!groups.has(key)) {
    groups.set(key, []);
  }
  groups.get(key).push(value);
}

function getLinkState(directions) {
  if (directions.length === 0) {
    return "unknown";
  }
  if (directions.some((direction) => direction.state === "down")) {
    return "down";
  }
  return directions.some((direction) => direction.drained) ? "drained" : "up";
}

/** `knownLinks` supplies the links whose two routers do not list theirs. */
function mergeLinks(routers, knownLinks, drains) {
  const links = new Map();
  for (const router of routers.values()) {
    const isDrained = drains.some(({ kind, name }) => kind === "router" && name === router.name);
    for (const view of router.links) {
      if (!links.has(view.name)) {
        links.set(view.name, { name: view.name, a: router.name, b: view.neighbor, srlgs: [], directions: [] });
      }
      const link = links.get(view.name);
      link.srlgs = [...new Set([...link.srlgs, ...view.srlgs])];
      link.directions.push({ ...view, from: router.name, drained: view.drained || isDrained });
    }
  }
  const isUnanswered = (name) => routers.get(name)?.error !== undefined;
  for (const { name, a, b, srlgs } of knownLinks) {
    if (isUnanswered(a) && isUnanswered(b)) {
      links.set(name, { name, a, b, srlgs, directions: [] });
    }
  }
  const namesByEnds = new Map();
  const formatEnds = ({ a, b }) => [a, b].sort().join("/");
  [...links.keys()].sort().forEach((name) => addToGroup(namesByEnds, formatEnds(links.get(name)), name));
  for (const link of links.values()) {
    link.state = getLinkState(link.directions);
    link.parallelNames = namesByEnds.get(formatEnds(link)); // With its own.
  }
  return links;
}

/** Returns each drain once. It is stale only if no router reports it now. */
function mergeDrains(drains) {
  const ordered = [...drains.filter((drain) => drain.isStale), ...drains.filter((drain) => !drain.isStale)];
  return [...new Map(ordered.map((drain) => [`${drain.kind}/${drain.name}`, drain])).values()];
}

/** Returns an entry like those of `snapshot.routers` for each neighbor that the inventory lacks. */
function listUnlistedRouters(snapshot) {
  const names = new Set(snapshot.routers.flatMap(({ links }) => links?.links.map((link) => link.neighbor) ?? []));
  snapshot.routers.forEach(({ name }) => names.delete(name));
  return [...names].map((name) => ({ name, error: "it is not in the inventory", refused: true, isUnlisted: true }));
}

/**
 * Returns {routers, links, srlgs, drains, time}; the first three are maps by name. `snapshot` is /api/network, and
 * was current at `time`.
 */
export function buildNetwork(snapshot, time, topology, previous) {
  const routers = new Map();
  const entries = [...snapshot.routers, ...listUnlistedRouters(snapshot)];
  for (const { name, status = null, links, error, refused: isRefused, isUnlisted } of entries) {
    // A router that is not ready may not know its tunnels and drains, so the last known ones stay.
    const last = previous?.routers.get(name);
    const kept = status?.ready ? undefined : last;
    const reportedCount = status ? status.up_tunnel_count + status.down_tunnel_count : 0;
    routers.set(name, {
      name, status, error, isRefused, isUnlisted,
      links: links?.links ?? [],
      hasListedLinks: Boolean(links || last?.hasListedLinks),
      tunnelCount: Math.max(reportedCount, kept?.tunnelCount ?? 0),
      hasTunnelCount: Boolean(status?.ready || last?.hasTunnelCount),
      drains: mergeDrains([...(kept?.drains ?? []).map((drain) => ({ ...drain, isStale: true })), ...(status?.drains ?? [])]),
    });
  }
  const drains = mergeDrains([...routers.values()].flatMap((router) => router.drains));
  // The file may still have a link that its routers have removed.
  const unlistedLinks = topology.links.filter(({ a, b }) => ![a, b].some((end) => routers.get(end)?.hasListedLinks));
  const links = mergeLinks(routers, [...unlistedLinks, ...(previous?.links.values() ?? [])], drains);
  const srlgs = new Map();
  for (const link of links.values()) {
    link.srlgs.forEach((srlg) => addToGroup(srlgs, srlg, link));
  }
  return { routers, links, srlgs, drains, time };
}

export function listAnsweringRouters(network) {
  return [...network.routers.values()].filter((router) => router.status);
}

/** Groups the answering routers by the status field `digestField`, the largest group first. */
export function groupByDigest(network, digestField) {
  const groups = new Map();
  listAnsweringRouters(network).forEach((router) => addToGroup(groups, router.status[digestField], router));
  return [...groups.values()].sort((first, second) => second.length - first.length);
}

/** Returns the routers that do not answer, and to which no neighbor has a link that is up. */
export function findDeadRouters(network) {
  const directions = [...network.links.values()].flatMap((link) => link.directions);
  const listNeighbors = (state) =>
    new Set(directions.filter((view) => view.state === state).map((view) => view.neighbor));
  const [reached, lost] = [listNeighbors("up"), listNeighbors("down")];
  return [...network.routers.values()].filter(
    ({ name, status, isRefused }) => !status && !isRefused && lost.has(name) && !reached.has(name),
  );
}

/** Explains the down links that no dead router explains: by SRLGs, largest first, and then singly. */
export function findCuts(network) {
  const deadNames = new Set(findDeadRouters(network).map((router) => router.name));
  const unexplained = new Set(
    [...network.links.values()].filter(({ state, a, b }) => state === "down" && !deadNames.has(a) && !deadNames.has(b)),
  );
  const mayBeCut = (link) => ["down", "unknown"].includes(link.state);
  const candidates = [...network.srlgs].filter(([, links]) => links.every(mayBeCut));
  const srlgs = [];
  for (const [name, links] of candidates.sort((first, second) => second[1].length - first[1].length)) {
    if (links.filter((link) => unexplained.delete(link)).length > 0) {
      srlgs.push({ name, links });
    }
  }
  // The only link of an SRLG may as well have failed by itself.
  return { srlgs, links: [...unexplained, ...srlgs.flatMap(({ links }) => (links.length === 1 ? links : []))] };
}
