// Asking the server that the page came from.

// Longer than the server waits for a leader, so that its own message comes first.
const ANSWER_MS = 8000;

// The cluster has answered, and has no such thing.
export class Absent extends Error {}

export async function getText(path) {
  const lost = () => {
    throw new Error("there is no connection. Is `ledgerline web` still running?");
  };
  const response = await fetch(path, { signal: AbortSignal.timeout(ANSWER_MS) }).catch(lost);
  const text = await response.text().catch(lost);
  if (!response.ok) throw new (response.status === 404 ? Absent : Error)(text);
  return text;
}

export const get = async (path) => JSON.parse(await getText(`api/${path}`));
