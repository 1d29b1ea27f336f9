#include "roles/node/metrics.h"

#include "base/metrics.h"

namespace genpin {
namespace {

prometheus::Counter& Fetched(prometheus::Registry& registry, const char* source) {
  return CounterFamily(registry, "genpin_fetched_bytes_total",
                       "Bytes of artifacts fetched, from the store or from a peer")
      .Add({{"source", source}});
}

prometheus::Counter& Loads(prometheus::Registry& registry, const char* outcome) {
  return CounterFamily(registry, "genpin_loads_total", "Attempts to fetch and load a generation")
      .Add({{"outcome", outcome}});
}

}  // namespace

NodeMetrics::NodeMetrics(prometheus::Registry& registry, bool gateway)
    : floor(Gauge(registry, "genpin_floor_generation", "The highest floor that this node has heard of")),
      resident(Gauge(registry, "genpin_resident_generations", "Generations that are loaded and ready")),
      memory(Gauge(registry, "genpin_memory_bytes", "Memory in use, without cached files")),
      memory_limit(
          Gauge(registry, "genpin_memory_limit_bytes", "The limit that a generation must fit under")),
      etcd_reachable(Gauge(registry, "genpin_etcd_reachable", "1 if the last heartbeat reached etcd")),
      permit_held(gateway ? &Gauge(registry, "genpin_permit_held", "1 while this gateway may answer")
                          : nullptr),
      takedown_lease(gateway
                         ? &Gauge(registry, "genpin_takedown_lease_timestamp_seconds",
                                  "When this gateway stops answering; 0 if the takedown list has no lease")
                         : nullptr),
      bytes_from_store(Fetched(registry, "store")),
      bytes_from_peers(Fetched(registry, "peer")),
      loads(Loads(registry, "ready")),
      load_failures(Loads(registry, "failed")),
      damaged_files(Counter(registry, "genpin_damaged_files_total",
                            "Files on this node's disk that were found damaged or lost")),
      last_damage(Gauge(registry, "genpin_last_damage_timestamp_seconds",
                        "When the last was found; 0 if none was")) {}

}  // namespace genpin
