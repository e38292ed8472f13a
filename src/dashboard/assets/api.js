// Reads the views that `pomona dashboard` serves.
import { getAccessKey } from "./location.js";

/** Returns the JSON document at /api/SEGMENTS, or throws an Error with a message for the user. */
export async function fetchView(...segments) {
  const response = await fetch(`api/${segments.map(encodeURIComponent).join("/")}`, {
    headers: { Authorization: `Bearer ${getAccessKey()}` },
  }).catch(() => {
    throw new Error("`pomona dashboard` does not answer, so this page is out of date.");
  });
  if (response.status === 401) {
    throw new Error("The access key is not valid. Open the address that `pomona dashboard` printed.");
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error.message);
  }
  return body;
}
