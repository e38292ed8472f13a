// Reads the views that `pomona dashboard` serves.
import { getAccessKey } from "./location.js";

/** Returns the JSON document at /api/SEGMENTS, or throws an Error with a message for the user. */
export async function fetchView(signal, ...segments) {
  const throwUnanswered = () => {
    throw new Error("The dashboard's server does not answer.");
  };
  const response = await fetch(`api/${segments.map(encodeURIComponent).join("/")}`, {
    headers: { Authorization: `Bearer ${getAccessKey()}` },
    signal,
  }).catch(throwUnanswered);
  if (response.status === 401) {
    throw new Error("The access key is not valid. Open the address that pomona dashboard printed.");
  }
  const body = await response.json().catch(throwUnanswered);
  if (!response.ok) {
    throw Object.assign(new Error(body.error.message), { status: response.status });
  }
  return body;
}
