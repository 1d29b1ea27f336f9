#pragma once

#include "base/metrics.h"
#include "roles/node/latency_metric.h"

namespace genpin {

// Thread-safe. The registry must outlive it.
struct ReplicaMetrics {
  explicit ReplicaMetrics(prometheus::Registry& registry)
      : latency(registry, "genpin_frame_seconds", "Time from reading a search frame to its reply."),
        scans(Counter(registry, "genpin_scans_total", "Scans of a slice of a shard.")),
        repeats(Counter(registry, "genpin_repeated_scans_total",
                        "Those that took over from a thread without a core.")),
        queries(Counter(registry, "genpin_scanned_queries_total", "Queries in those scans.")),
        items(Counter(registry, "genpin_scanned_items_total", "Items looked at for those queries.")),
        rows(Counter(registry, "genpin_rescored_rows_total", "Items scored again in float32.")),
        unanswered(Counter(registry, "genpin_unanswered_frames_total",
                           "Frames that were late, found no room, or named data that is not held.")),
        busy(Gauge(registry, "genpin_scan_busy_ratio", "The share of the replica's cores that scan.")),
        load(Counter(registry, "genpin_scan_load_seconds_total",
                     "Its rate is the estimated share of the replica's capacity that is in use.")) {}

  LatencyMetric latency;
  prometheus::Counter& scans;
  prometheus::Counter& repeats;
  prometheus::Counter& queries;
  prometheus::Counter& items;
  prometheus::Counter& rows;
  prometheus::Counter& unanswered;
  prometheus::Gauge& busy;
  prometheus::Counter& load;
};

}  // namespace genpin
