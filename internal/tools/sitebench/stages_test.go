package sitebench

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/stage"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

func TestStagesCoverOnlyThePhase(t *testing.T) {
	registry := prometheus.NewRegistry()
	syncs, applies := stage.NewHistogram(stage.Sync), stage.NewHistogram(stage.Apply)
	registry.MustRegister(syncs, applies)
	scrapeCounts := func() stageCounts {
		response := httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, request)
		return parseStageCounts(response.Body.String())
	}
	applies.ObserveDuration(time.Minute)
	before := scrapeCounts()
	for range 98 {
		syncs.ObserveDuration(time.Millisecond)
	}
	syncs.ObserveDuration(40 * time.Millisecond)
	syncs.ObserveDuration(time.Minute)

	var record nodeRecord
	record.addStages(before, scrapeCounts())
	summaries := summarizeStages(record.Stages)
	require.Len(t, summaries, 1)
	require.EqualValues(t, 100, summaries["sync"].Count)
	require.InEpsilon(t, 1, summaries["sync"].P50Millis, 0.12)
	require.InEpsilon(t, 40, summaries["sync"].P99Millis, 0.12)
}

func TestWriteEchoTakesTheLegsOfAWrite(t *testing.T) {
	oneWayMillis := map[string]time.Duration{"AB": 10, "BA": 10, "AC": 15, "CA": 15, "BC": 22, "CB": 22}
	for site, expectedMillis := range map[string]float64{"A": 24, "B": 24, "C": 34} {
		synctest.Test(t, func(t *testing.T) {
			var hosts []inventory.Host
			for index, letter := range "AAABBCC" + site {
				address := fmt.Sprintf("192.0.2.%d", index+1)
				hosts = append(hosts, inventory.Host{Name: address, Address: address, Site: string(letter), Voters: 1})
			}
			client := &hosts[len(hosts)-1]
			client.Voters = 0
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			echoes, directory := map[string]*writeEcho{}, t.TempDir()
			for _, host := range hosts {
				echoes[host.Name] = newWriteEcho(hosts, host.Name, func(packet []byte, target netip.AddrPort) {
					recipient := echoes[target.Addr().String()]
					delay := (1 + oneWayMillis[host.Site+hosts[recipient.self].Site]) * time.Millisecond
					time.AfterFunc(delay, func() { recipient.handlePacket(packet, &host) })
				})
			}
			for _, echo := range echoes {
				go func() { assert.NoError(t, echo.syncAppends(ctx, directory)) }()
			}
			echoes[hosts[0].Name].recordLeadership(&localNode{}, true)
			latencies := echoes[client.Name].measureEchoes(ctx)
			require.EqualValues(t, 20, latencies.TotalCount())
			require.InEpsilon(t, expectedMillis, latencies.GetMillis(100), 0.01)
			time.Sleep(time.Second)
		})
	}
}
