// @ts-check
// Reloads the parts of the page that change. The server does all rendering and filtering.

const refreshIntervalMs = 2000;
const maxPauseMs = 20000;
const slowReplyMs = 3000;
const requestTimeoutMs = 10000;

const filterInput = /** @type {HTMLInputElement} */ (document.getElementById("filter"));
const disconnectedBanner = /** @type {HTMLElement} */ (document.getElementById("disconnected"));
let updateTime = new Date();
let isDisconnected = false;

/**
 * @param {string} reason why the page is not current
 * @returns {void}
 */
function showOutdatedNotice(reason) {
  disconnectedBanner.textContent = `${reason}. The page shows the state at ${updateTime.toLocaleTimeString()}.`;
  disconnectedBanner.hidden = false;
}

/**
 * The filter and the links need the node.
 * @param {boolean} value
 * @returns {void}
 */
function setDisconnected(value) {
  isDisconnected = filterInput.readOnly = value;
  if (value) {
    showOutdatedNotice("This node does not answer, so the filter and the links are off");
  } else {
    disconnectedBanner.hidden = true;
  }
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const url = location.href;
  const slowReplyTimer = setTimeout(setDisconnected, slowReplyMs, true);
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
    setDisconnected(false);
  } catch (error) {
    console.warn(error);
    setDisconnected(true);
  } finally {
    clearTimeout(slowReplyTimer);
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
  } else if (!isDisconnected) {
    showOutdatedNotice(`Updates are paused while ${document.hidden ? "the tab is hidden" : "text is selected or a link has the focus"}`);
  }
  setTimeout(pollPage, refreshIntervalMs);
}

for (const type of ["click", "submit"]) {
  document.addEventListener(type, (event) => {
    if (isDisconnected) {
      event.preventDefault();
    }
  });
}
filterInput.addEventListener("input", () => {
  history.replaceState(null, "", `?${new URLSearchParams({ filter: filterInput.value })}`);
  refreshPage();
});
setTimeout(pollPage, refreshIntervalMs);
