// The URL's fragment holds the access key and the selection, so the browser's history steps through selections.

const SELECTION_KINDS = ["router", "link", "srlg", "tunnel", "search", "failures"];

function readFragment() {
  return new URLSearchParams(location.hash.slice(1));
}

export function getAccessKey() {
  return readFragment().get("key") ?? "";
}

/** Returns {kind, name}, or null. A tunnel's name is HEAD_END/NAME. */
export function getSelection() {
  const fragment = readFragment();
  const kind = SELECTION_KINDS.find((candidate) => fragment.has(candidate));
  return kind ? { kind, name: fragment.get(kind) } : null;
}

export function formatSelectionUrl(selection) {
  return `#${new URLSearchParams({ key: getAccessKey(), ...(selection && { [selection.kind]: selection.name }) })}`;
}
