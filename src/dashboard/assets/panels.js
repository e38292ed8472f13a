// Updates the panels that contain links. A link that is replaced between its press and its click would lose the
// click, so updates wait for the end of a press. `:active` cannot show that end: it persists after a tap.
import { updateChildren } from "./elements.js";

const MAX_PRESS_TIME_MS = 1000; // A context menu or a drag ends a press without a click.

const pendingChildren = new Map(); // By the id of their panel.
let pressTimer = null;

function applyUpdates() {
  clearTimeout(pressTimer);
  pressTimer = null;
  pendingChildren.forEach((children, id) => updateChildren(document.getElementById(id), children));
  pendingChildren.clear();
}

export function updatePanel(id, children) {
  pendingChildren.set(id, children);
  if (pressTimer === null) {
    applyUpdates();
  }
}

addEventListener("pointerdown", (event) => {
  if (event.target.closest("a, button")) {
    pressTimer ??= setTimeout(applyUpdates, MAX_PRESS_TIME_MS);
  }
});
addEventListener("click", applyUpdates);
addEventListener("pointercancel", applyUpdates);
