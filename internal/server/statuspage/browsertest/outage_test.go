package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
)

func TestOutageStaysInViewAndKeepsFocusAndScrollPosition(t *testing.T) {
	nodes := startCluster(t, "--voters", "1", "--followers", "1", "--leaves", "1", "--relays", "0")
	tab := startBrowser(t)
	require.NoError(t, chromedp.Do(tab, chromedp.EmulateViewport(390, 800),
		chromedp.Navigate("http://"+nodes["follower-1"].HTTPAddress)))
	killNode(t, nodes["leaf-1"])
	waitForValue(t, tab, `document.querySelector("#problems").innerText`, `leaf-1\s+leaf\s+A\s+offline`)

	const scrollPosition = `document.querySelector("#problems .card").scrollLeft`
	require.NoError(t, chromedp.Do(tab, chromedp.KeyEvent(kb.Tab)))
	waitForValue(t, tab, scrollPosition+" = 200", "^200$")
	waitForValue(t, tab, `(document.querySelector("#nodes").scrollIntoView(), scrollY > innerHeight)`, "true")
	killNode(t, nodes["voter-1"])

	waitForValue(t, tab, "document.title", "^No leader")
	waitForValue(t, tab, `document.querySelector("#outage .banner").getBoundingClientRect().top`, "^0$")
	waitForValue(t, tab, `document.querySelector("#leader").innerText`, `none\s+term\s+-`)
	waitForValue(t, tab, `document.querySelector(".ratio.offline").innerText`, "^0/1$")
	waitForValue(t, tab, "document.activeElement.innerText", "^JSON$")
	waitForValue(t, tab, scrollPosition, "^200$")
}
