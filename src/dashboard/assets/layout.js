// Positions for the routers: their coordinates where those are known, and otherwise a layout of the graph.

const PIVOT_COUNT = 60;
const ITERATION_COUNT = 40;
const FINAL_STEP_SIZE = 0.1;
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

function listNeighbors(names, links) {
  const indexes = new Map(names.map((name, index) => [name, index]));
  const neighbors = names.map(() => new Set());
  for (const { a, b } of links) {
    neighbors[indexes.get(a)].add(indexes.get(b));
    neighbors[indexes.get(b)].add(indexes.get(a));
  }
  return neighbors;
}

/** Breadth-first search. An unreachable node counts as a little farther than the farthest reachable one. */
function computeHopCounts(neighbors, source) {
  const hopCounts = new Map([[source, 0]]);
  let largestCount = 0;
  for (const [node, count] of hopCounts) {
    largestCount = count;
    neighbors[node].forEach((neighbor) => hopCounts.has(neighbor) || hopCounts.set(neighbor, count + 1));
  }
  return neighbors.map((_, node) => hopCounts.get(node) ?? largestCount + 2);
}

/** Returns [node, node, distance] for each link, and for each node and each of a few well-spread pivots. */
function listDistanceTerms(neighbors) {
  const terms = neighbors.flatMap((adjacent, node) => [...adjacent].map((neighbor) => [node, neighbor, 1]));
  const pivotDistances = neighbors.map(() => Infinity);
  let pivot = 0;
  for (let count = 0; count < Math.min(PIVOT_COUNT, neighbors.length); ++count) {
    computeHopCounts(neighbors, pivot).forEach((hopCount, node) => {
      pivotDistances[node] = Math.min(pivotDistances[node], hopCount);
      if (hopCount > 1) {
        terms.push([node, pivot, hopCount]);
      }
    });
    pivot = pivotDistances.reduce((best, distance, node) => (distance > pivotDistances[best] ? node : best), 0);
  }
  return terms;
}

/** Sparse stress minimization by gradient descent: its cost is linear in the size of the graph. */
function minimizeStress(neighbors) {
  const points = neighbors.map((_, node) => ({
    x: Math.sqrt(node) * Math.cos(node * GOLDEN_ANGLE),
    y: Math.sqrt(node) * Math.sin(node * GOLDEN_ANGLE),
  }));
  const terms = listDistanceTerms(neighbors);
  const firstStepSize = terms.reduce((largest, term) => Math.max(largest, term[2] ** 2), 1);
  for (let iteration = 0; iteration < ITERATION_COUNT; ++iteration) {
    const stepSize = firstStepSize * (FINAL_STEP_SIZE / firstStepSize) ** (iteration / (ITERATION_COUNT - 1));
    for (const [node, other, distance] of terms) {
      const dx = points[node].x - points[other].x;
      const dy = points[node].y - points[other].y;
      const length = Math.sqrt(dx * dx + dy * dy) || 1;
      const correction = (Math.min(stepSize / distance ** 2, 1) * (length - distance)) / length;
      points[node].x -= correction * dx;
      points[node].y -= correction * dy;
    }
  }
  return points;
}

function computeMean(values) {
  return values.reduce((sum, value) => sum + value, 0) / values.length;
}

/** An equirectangular projection, centered on the mean longitude so that the antimeridian splits nothing. */
function projectCoordinates(routers) {
  const toRadians = (degrees) => (degrees * Math.PI) / 180;
  const computeMeanOf = (getValue) => computeMean(routers.map((router) => getValue(toRadians(router.longitude))));
  const center = (Math.atan2(computeMeanOf(Math.sin), computeMeanOf(Math.cos)) * 180) / Math.PI;
  const scale = Math.cos(toRadians(computeMean(routers.map((router) => router.latitude))));
  return new Map(
    routers.map(({ name, latitude, longitude }) => [
      name,
      { x: (((longitude - center + 540) % 360) - 180) * scale, y: -latitude },
    ]),
  );
}

/** Moves each node without a point to the centroid of its neighbors. */
function interpolatePoints(knownPoints, neighbors) {
  const computeCentroid = (points) => ({
    x: computeMean(points.map((point) => point.x)),
    y: computeMean(points.map((point) => point.y)),
  });
  const center = computeCentroid(knownPoints.filter(Boolean));
  const points = knownPoints.map((point) => point ?? center);
  for (let iteration = 0; iteration < ITERATION_COUNT; ++iteration) {
    neighbors.forEach((adjacent, node) => {
      if (!knownPoints[node] && adjacent.size > 0) {
        points[node] = computeCentroid([...adjacent].map((neighbor) => points[neighbor]));
      }
    });
  }
  return points;
}

/** Routers at one point, such as those of a site, get offsets on a unit circle around it. */
function addOffsets(points) {
  const keys = points.map(({ x, y }) => `${x.toFixed(2)},${y.toFixed(2)}`);
  const counts = new Map();
  const ranks = keys.map((key) => counts.set(key, (counts.get(key) ?? 0) + 1).get(key));
  return points.map((point, node) => {
    const count = counts.get(keys[node]);
    const angle = (2 * Math.PI * (ranks[node] + 0.5)) / count;
    const radius = count > 1 ? Math.sqrt(count / 4) : 0;
    return { ...point, offsetX: radius * Math.cos(angle), offsetY: radius * Math.sin(angle) };
  });
}

/** Returns {x, y, offsetX, offsetY} by name. Coordinates are used if most of `names` have them. */
export function computeLayout(names, links, topologyRouters) {
  const neighbors = listNeighbors(names, links);
  const projected = projectCoordinates(
    topologyRouters.filter((router) => Number.isFinite(router.latitude) && Number.isFinite(router.longitude)),
  );
  const knownPoints = names.map((name) => projected.get(name));
  const isGeographic = 2 * knownPoints.filter(Boolean).length > names.length;
  const points = isGeographic ? interpolatePoints(knownPoints, neighbors) : minimizeStress(neighbors);
  return new Map(addOffsets(points).map((position, node) => [names[node], position]));
}
