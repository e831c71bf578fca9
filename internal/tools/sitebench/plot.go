package sitebench

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"strings"
	"time"
)

// The layout of a plot, in pixels.
const (
	plotWidth, plotLeft, plotRight = 1000, 60, 980
	headerHeight, footerHeight     = 90, 20
	panelHeight, panelSpacing      = 170, 26
)

// targetAboveFloorMillis is the target for the p99 of writes at the reference rate.
const targetAboveFloorMillis = 15

var plotSeries = []struct {
	label, color string
	getMillis    func(*SiteReport, SecondReport) float64
}{
	{"write p99 of each second", "#0072b2", func(_ *SiteReport, second SecondReport) float64 { return second.P99Millis }},
	{"slowest UDP echo on the path", "#e69f00", func(_ *SiteReport, second SecondReport) float64 { return second.NetworkMaxMillis }},
	{"write p50", "#009e73", func(_ *SiteReport, second SecondReport) float64 { return second.P50Millis }},
	{"floor + 15 ms", "#000000", func(site *SiteReport, _ SecondReport) float64 { return site.FloorMillis + targetAboveFloorMillis }},
}

type plot struct {
	bytes.Buffer
	report *Report
	// The bounds of the logarithmic latency axis, which all panels share.
	minMillis, maxMillis float64
}

// RenderPlot returns an SVG image of each site's write latency over time, with the faults marked.
func (r *Report) RenderPlot() []byte {
	p := &plot{report: r, minMillis: 1000}
	for _, site := range r.Sites {
		p.minMillis = min(p.minMillis, max(0.1, 0.9*site.FloorMillis))
		for _, second := range site.Seconds {
			for _, series := range plotSeries {
				p.maxMillis = max(p.maxMillis, 1.1*series.getMillis(&site, second))
			}
		}
	}
	bottom := headerHeight + len(r.Sites)*(panelHeight+panelSpacing) - panelSpacing
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, bottom+panelSpacing+footerHeight)
	p.WriteString(`<rect width="100%" height="100%" fill="#ffffff"/>` + "\n")
	p.drawText(plotLeft, 18, "start", fmt.Sprintf("%s: %d writes/s, %d nodes on %d hosts; %d errors, %d violations, %d elections",
		r.Name, r.Rate, len(r.Nodes), r.HostCount, r.ErrorCount, r.ViolationCount, r.ElectionCount))
	for index, series := range plotSeries {
		x := float64(plotLeft + index*(plotRight-plotLeft)/len(plotSeries))
		p.drawLine(x, 36, x+20, 36, series.color, `stroke-width="3"`)
		p.drawText(x+26, 40, "start", series.label)
	}
	for index := range r.Sites {
		p.drawPanel(&r.Sites[index], float64(headerHeight+index*(panelHeight+panelSpacing)))
	}
	p.drawTimeAxis(float64(bottom))
	p.drawFaults(float64(bottom))
	p.WriteString("</svg>\n")
	return p.Bytes()
}

func (p *plot) getX(offset time.Duration) float64 {
	return plotLeft + (plotRight-plotLeft)*min(1, offset.Seconds()/p.report.Duration.Seconds())
}

func (p *plot) drawText(x, y float64, anchor, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

func (p *plot) drawLine(x1, y1, x2, y2 float64, color, attributes string) {
	fmt.Fprintf(p, `<line x1="%.1f" y1="%.1f" x2="%.1f" y2="%.1f" stroke="%s" %s/>`+"\n", x1, y1, x2, y2, color, attributes)
}

func (p *plot) drawPanel(site *SiteReport, top float64) {
	getY := func(millis float64) float64 {
		return top + panelHeight*math.Log(p.maxMillis/max(millis, p.minMillis))/math.Log(p.maxMillis/p.minMillis)
	}
	p.drawText(plotLeft, top-5, "start", fmt.Sprintf("Clients in site %s: floor %.1f ms, p99 %.1f ms", site.Site, site.FloorMillis, site.Writes.P99Millis))
	for decade := 0.1; decade < p.maxMillis; decade *= 10 {
		for _, millis := range []float64{decade, 2 * decade, 5 * decade} {
			if millis >= p.minMillis && millis <= p.maxMillis {
				p.drawLine(plotLeft, getY(millis), plotRight, getY(millis), "#dddddd", "")
				p.drawText(plotLeft-4, getY(millis)+4, "end", fmt.Sprintf("%.6g ms", millis))
			}
		}
	}
	for _, series := range plotSeries {
		fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="0.8" points="`, series.color)
		for index, second := range site.Seconds {
			if millis := series.getMillis(site, second); millis > 0 {
				fmt.Fprintf(p, "%.1f,%.1f ", p.getX(time.Duration(index)*time.Second+time.Second/2), getY(millis))
			}
		}
		p.WriteString("\"/>\n")
	}
}

func (p *plot) drawTimeAxis(bottom float64) {
	const tickCount = 6
	for tick := range tickCount + 1 {
		offset := (p.report.Duration.Duration * time.Duration(tick) / tickCount).Round(time.Second)
		p.drawLine(p.getX(offset), bottom, p.getX(offset), bottom+5, "#000000", "")
		p.drawText(p.getX(offset), bottom+18, "middle", fmt.Sprintf("%d:%02d", int(offset.Minutes()), int(offset.Seconds())%60))
	}
	p.drawText((plotLeft+plotRight)/2, bottom+36, "middle", "time (minutes:seconds)")
}

// drawFaults shades each fault until its nodes had caught up, and labels its first occurrence.
func (p *plot) drawFaults(bottom float64) {
	labels := map[string]bool{}
	for _, event := range p.report.Events {
		x := p.getX(event.Start)
		fmt.Fprintf(p, `<rect x="%.1f" y="%d" width="%.1f" height="%.1f" fill="#d55e00" fill-opacity="0.1"/>`+"\n", x, headerHeight, max(0, p.getX(event.End)-x), bottom-headerHeight)
		p.drawLine(x, headerHeight, x, bottom, "#d55e00", `stroke-dasharray="4 3"`)
		if label := strings.TrimSpace(event.Kind + " " + event.Target); !labels[label] {
			p.drawText(x, float64(headerHeight-20-12*(len(labels)%2)), "middle", label)
			labels[label] = true
		}
	}
}
