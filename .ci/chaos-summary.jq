# Summarizes an array of scenario reports, with the most important lines last.
"\(length) scenarios took \(map(.seconds) | add) s",
(.[] | .scenario as $scenario | .measurements[]? | . as $measurement | .limit_ms // {} | to_entries[]
  | $measurement[(if .key == "maximum" then "max" else .key end) + "_ms"] as $actual
  | select($actual > 0.8 * .value)
  | "above 80% of its limit: \($scenario): \($measurement.name): \(.key) is \($actual) of \(.value) ms"),
(.[] | select(.violations == 0 and .stalled_misses > 0) | "excused: \({scenario, messages, host})"),
(.[] | select(.violations > 0) | "failed: \({scenario, messages, host})")
