// Maps layout positions to the pixels of an element, and pans and zooms with the pointer.

const MARGIN_PX = 70;
const MIN_ZOOM = 0.5;
const MAX_ZOOM = 200;
const ZOOM_PER_WHEEL_PX = 0.002;
const SITE_RADIUS_PX = 4.5;
const MAX_CLICK_DISTANCE_PX = 4;

export class Viewport {
  #element;
  #bounds = { centerX: 0, centerY: 0, width: 1, height: 1 };
  #zoom = 1;
  #pan = { x: 0, y: 0 };
  #dragDistance = 0;

  constructor(element, handleChange) {
    this.#element = element;
    const listen = (type, changeView) =>
      element.addEventListener(type, (event) => {
        changeView(event);
        handleChange();
      });
    listen("wheel", (event) => this.#zoomAtPointer(event));
    listen("dblclick", () => this.#resetView());
    element.addEventListener("pointerdown", (event) => {
      this.#dragDistance = 0;
      element.setPointerCapture(event.pointerId);
    });
    element.addEventListener("pointermove", (event) => {
      if (element.hasPointerCapture(event.pointerId)) {
        this.#pan = { x: this.#pan.x + event.movementX, y: this.#pan.y + event.movementY };
        this.#dragDistance += Math.hypot(event.movementX, event.movementY);
        handleChange();
      }
    });
    new ResizeObserver(handleChange).observe(element);
  }

  get zoom() {
    return this.#zoom;
  }

  /** Whether the last press of the pointer moved the map, and so was no click. */
  get wasDragged() {
    return this.#dragDistance > MAX_CLICK_DISTANCE_PX;
  }

  fitPositions(positions) {
    const [[left, right], [top, bottom]] = ["x", "y"].map((axis) => {
      const values = positions.map((position) => position[axis]);
      return [Math.min(...values), Math.max(...values)];
    });
    this.#bounds = {
      centerX: (left + right) / 2,
      centerY: (top + bottom) / 2,
      width: right - left || 1,
      height: bottom - top || 1,
    };
  }

  /** Returns a function from a layout position to {x, y} in CSS pixels. */
  createProjection() {
    const { clientWidth, clientHeight } = this.#element;
    const { centerX, centerY, width, height } = this.#bounds;
    const scale = this.#zoom * Math.min((clientWidth - 2 * MARGIN_PX) / width, (clientHeight - 2 * MARGIN_PX) / height);
    const radius = SITE_RADIUS_PX * this.#zoom ** 0.75;
    return ({ x, y, offsetX, offsetY }) => ({
      x: clientWidth / 2 + this.#pan.x + (x - centerX) * scale + offsetX * radius,
      y: clientHeight / 2 + this.#pan.y + (y - centerY) * scale + offsetY * radius,
    });
  }

  #resetView() {
    this.#zoom = 1;
    this.#pan = { x: 0, y: 0 };
  }

  #zoomAtPointer(event) {
    event.preventDefault();
    const zoom = Math.min(Math.max(this.#zoom * Math.exp(-event.deltaY * ZOOM_PER_WHEEL_PX), MIN_ZOOM), MAX_ZOOM);
    const x = event.offsetX - this.#element.clientWidth / 2;
    const y = event.offsetY - this.#element.clientHeight / 2;
    const factor = zoom / this.#zoom;
    this.#pan = { x: x + (this.#pan.x - x) * factor, y: y + (this.#pan.y - y) * factor };
    this.#zoom = zoom;
  }
}
