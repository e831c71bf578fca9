// @ts-check
// Reloads the parts of the page that change. The server does all rendering and filtering.

const refreshIntervalMs = 2000;
const maxPauseMs = 20000;
const requestTimeoutMs = 10000;

const filterInput = /** @type {HTMLInputElement} */ (document.getElementById("filter"));
const disconnectedBanner = /** @type {HTMLElement} */ (document.getElementById("disconnected"));
let updateTime = new Date();

/** @returns {Promise<void>} */
async function refreshPage() {
  const url = location.href;
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMs) });
    if (!response.ok) {
      throw new Error(`HTTP status ${response.status}`);
    }
    const next = new DOMParser().parseFromString(await response.text(), "text/html");
    if (url !== location.href) {
      return; // the filter has changed since the request
    }
    for (const part of next.querySelectorAll("[data-refreshed]")) {
      document.getElementById(part.id)?.replaceChildren(...part.childNodes);
    }
    updateTime = new Date();
    disconnectedBanner.hidden = true;
  } catch (error) {
    disconnectedBanner.textContent = `This node does not answer (${error}). The page shows the state at ${updateTime.toLocaleTimeString()}.`;
    disconnectedBanner.hidden = false;
  }
}

/**
 * A refresh would discard selected text and the keyboard focus.
 * @returns {boolean}
 */
function isUserInteracting() {
  return getSelection()?.isCollapsed === false || document.querySelector("[data-refreshed] :focus-visible") !== null;
}

/** @returns {Promise<void>} */
async function pollPage() {
  if (!document.hidden && (!isUserInteracting() || Date.now() - updateTime.getTime() > maxPauseMs)) {
    await refreshPage();
  }
  setTimeout(pollPage, refreshIntervalMs);
}

filterInput.addEventListener("input", () => {
  history.replaceState(null, "", `?${new URLSearchParams({ filter: filterInput.value })}`);
  refreshPage();
});
setTimeout(pollPage, refreshIntervalMs);
