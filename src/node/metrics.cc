#include "node/metrics.h"

namespace genpin {
namespace {

prometheus::Gauge& Gauge(prometheus::Registry& registry, const char* name, const char* help) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add({});
}

prometheus::Counter& Fetched(prometheus::Registry& registry, const char* source) {
  return prometheus::BuildCounter()
      .Name("genpin_fetched_bytes_total")
      .Help("Bytes of artifacts fetched, from the store or from a peer")
      .Register(registry)
      .Add({{"source", source}});
}

prometheus::Counter& Loads(prometheus::Registry& registry, const char* outcome) {
  return prometheus::BuildCounter()
      .Name("genpin_loads_total")
      .Help("Attempts to fetch and load a generation")
      .Register(registry)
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
      bytes_from_store(Fetched(registry, "store")),
      bytes_from_peers(Fetched(registry, "peer")),
      loads(Loads(registry, "ready")),
      load_failures(Loads(registry, "failed")) {}

}  // namespace genpin
