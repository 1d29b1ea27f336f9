#include "roles/gateway/metrics/model_metrics.h"

#include "base/metrics.h"

namespace genpin {

ModelTally::ModelTally(prometheus::Registry& registry, const ModelName& model)
    : name(model),
      latency(registry, "genpin_model_request_seconds",
              "Time from a request's arrival to its answer, by model.",
              {{"model", std::string(model.text())}}),
      refused(CounterFamily(registry, "genpin_model_refusals_total",
                            "Requests that were refused after they had been given to a model.")
                  .Add({{"model", std::string(model.text())}})),
      canary(registry, std::string(model.text())) {}

ModelTally& ModelMetrics::OfAnother(const ModelName& model) {
  const absl::MutexLock lock(mutex_);
  several_ = true;
  return others_.try_emplace(model, registry_, model).first->second;
}

std::map<ModelName, ModelLoad> ModelMetrics::Report(Instant until) {
  const auto load_of = [&](ModelTally& one) {
    return ModelLoad{one.latency.Until(until).requests_per_second, one.attribute_use.Recent(BootClock::now()),
                     one.canary.Report()};
  };
  std::map<ModelName, ModelLoad> loads = {{ModelName(), load_of(first_)}};
  const absl::MutexLock lock(mutex_);
  for (auto& [model, one] : others_) loads[model] = load_of(one);
  return loads;
}

}  // namespace genpin
