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

/**
 * Makes current equal to next. It keeps each node whose name and ID match, and so its focus and scroll position.
 * @param {ChildNode} current
 * @param {ChildNode} next
 * @returns {void}
 */
function updateNode(current, next) {
  if (current.isEqualNode(next)) {
    return;
  }
  if (!(current instanceof Element && next instanceof Element) || current.tagName !== next.tagName || current.id !== next.id) {
    current.replaceWith(next);
    return;
  }
  for (const name of current.getAttributeNames().filter((name) => !next.hasAttribute(name))) {
    current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    current.setAttribute(name, value);
  }
  const children = [...current.childNodes];
  const nextChildren = [...next.childNodes];
  nextChildren.forEach((child, index) => (index < children.length ? updateNode(children[index], child) : current.append(child)));
  children.slice(nextChildren.length).forEach((child) => child.remove());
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
      updateNode(/** @type {Element} */ (document.getElementById(part.id)), part);
    }
    document.title = next.title;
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
 * A refresh would discard selected text that has changed.
 * @returns {boolean}
 */
function isTextSelected() {
  return getSelection()?.isCollapsed === false;
}

/** @returns {Promise<void>} */
async function pollPage() {
  if (!document.hidden && (!isTextSelected() || Date.now() - updateTime.getTime() > maxPauseMs)) {
    await refreshPage();
  } else if (!isDisconnected) {
    showOutdatedNotice(`Updates are paused while ${document.hidden ? "the tab is hidden" : "text is selected"}`);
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
