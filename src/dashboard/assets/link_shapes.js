// The geometry of the links on the map, in pixels. Drawing and hit testing share it.

const FAN_LENGTH_PX = 24; // Parallel links diverge over this distance from each router.

export function computeDistance(first, second) {
  return Math.hypot(first.x - second.x, first.y - second.y);
}

function computeSegmentDistance(point, start, end) {
  const dx = end.x - start.x;
  const dy = end.y - start.y;
  const projection = ((point.x - start.x) * dx + (point.y - start.y) * dy) / (dx * dx + dy * dy || 1);
  const fraction = Math.min(Math.max(projection, 0), 1);
  return computeDistance(point, { x: start.x + fraction * dx, y: start.y + fraction * dy });
}

export function computePolylineDistance(point, polyline) {
  return Math.min(...polyline.slice(1).map((end, index) => computeSegmentDistance(point, polyline[index], end)));
}

/**
 * Returns {length, middle, polyline, halves}. `halves` maps each end to the polyline from it to the middle.
 * `points` has the routers' positions by name. Parallel links lie `spacing` apart, or closer if they are short.
 */
export function computeLinkShape(link, points, spacing) {
  const ends = [link.a, link.b].sort();
  const [start, end] = ends.map((name) => points.get(name));
  const length = computeDistance(start, end) || 1;
  const lane = link.parallelNames.indexOf(link.name) - (link.parallelNames.length - 1) / 2;
  const offset = lane * Math.min(spacing / length, 1 / link.parallelNames.length); // As a fraction of `length`.
  const [dx, dy] = [end.x - start.x, end.y - start.y];
  const getLanePoint = (fraction) => ({
    x: start.x + fraction * dx - offset * dy,
    y: start.y + fraction * dy + offset * dx,
  });
  const fanFraction = Math.min(FAN_LENGTH_PX / length, 0.3);
  const middle = getLanePoint(0.5);
  const [startBend, endBend] = [fanFraction, 1 - fanFraction].map((fraction) => (lane ? [getLanePoint(fraction)] : []));
  return {
    length,
    middle,
    polyline: [start, ...startBend, ...endBend, end],
    halves: new Map([[ends[0], [start, ...startBend, middle]], [ends[1], [end, ...endBend, middle]]]),
  };
}
