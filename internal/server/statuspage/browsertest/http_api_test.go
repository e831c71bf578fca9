package browsertest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// dashboardPage follows the events, and appends one with a preflight and one without. Its query is the API's URL.
const dashboardPage = `<!doctype html><script>
const api = location.search.slice(1), seen = [];
const source = new EventSource(api + "/v1/events?match=truck/*/done&from_oldest=true");
source.onmessage = message => seen.push(JSON.parse(message.data).value);
let result = "";
const appendEvent = (value, options) =>
  fetch(api + "/v1/append", {method: "POST", body: JSON.stringify({key: "truck/7/done", value}), ...options});
appendEvent("simple", {mode: "no-cors"})
  .then(() => appendEvent("preflighted", {headers: {"Content-Type": "application/json", "Request-Id": location.port}}))
  .then(response => result = response.status, () => result = "blocked");
</script>`

func startPageServer(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, dashboardPage)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func waitForExpression(t *testing.T, tab context.Context, expression, expected string) {
	t.Helper()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		value, err := chromedp.Run(tab, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(attempt, err)
		require.Equal(attempt, expected, value)
	}, time.Minute, 100*time.Millisecond)
}

func TestOnlyAListedPageUsesTheHTTPAPI(t *testing.T) {
	listedPage, otherPage := startPageServer(t), startPageServer(t)
	t.Setenv("PEERLOG_ALLOWED_ORIGINS", listedPage)
	nodes := startCluster(t, "--voters", "1", "--followers", "0", "--leaves", "0", "--relays", "0")
	apiURL := &url.URL{Scheme: "http", Host: nodes["voter-1"].EtcdAddress}
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(apiURL)) // it can break the stream
	t.Cleanup(proxy.Close)
	tab := startBrowser(t)

	require.NoError(t, chromedp.Do(tab, chromedp.Navigate(fmt.Sprint(otherPage, "/?", apiURL))))
	waitForExpression(t, tab, "[result, source.readyState == EventSource.CLOSED, seen.length]", "blocked,true,0")

	require.NoError(t, chromedp.Do(tab, chromedp.Navigate(listedPage+"/?"+proxy.URL)))
	waitForExpression(t, tab, "[result, seen]", "200,simple,preflighted")

	proxy.CloseClientConnections()
	event := strings.NewReader(`{"key": "truck/8/done", "value": "while disconnected"}`)
	response, err := http.Post(apiURL.String()+"/v1/append", "application/json", event)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	waitForExpression(t, tab, "seen", "simple,preflighted,while disconnected")
}
