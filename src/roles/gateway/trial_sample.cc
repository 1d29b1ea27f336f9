#include "roles/gateway/trial_sample.h"

#include <bit>
#include <utility>

#include "absl/hash/hash.h"
#include "search/tower/tower.h"

namespace genpin {
namespace {

// Each costs a run of the tower.
constexpr size_t kMostForms = 128;

// What a tower may refuse a request for, whatever its values are: the features' names and types, and roughly
// the sizes.
size_t FormOf(const v1::CandidatesRequest& request) {
  const auto rough = [](size_t size) { return size < 8 ? size : 4 + std::bit_width(size); };
  const size_t views = request.item_ids_size();
  size_t form = std::bit_width(views);
  for (const auto& [name, feature] : request.features()) {
    const size_t size =
        feature.ints_size() + feature.floats_size() + feature.doubles_size() + feature.strings_size();
    // A sum, since a map has no order.
    form += absl::HashOf(name, feature.ints().empty(), feature.floats().empty(), feature.doubles().empty(),
                         size == views ? SIZE_MAX : rough(size));
  }
  return form;
}

}  // namespace

void TrialSample::Offer(const v1::CandidatesRequest& request) {
  const size_t place = absl::Uniform(random_, size_t{0}, ++offered_);
  if (window_.uniform.size() < kBatch) {
    window_.uniform.push_back(request);
  } else if (place < kBatch) {
    window_.uniform[place] = request;
  }
  if (window_.novel.size() == kBatch || forms_.size() == kMostForms) return;
  if (const size_t form = FormOf(request); !forms_.contains(form) && ValidateRequest(request).ok()) {
    forms_.insert(form);
    window_.novel.push_back(request);
  }
}

TrialSample::Window TrialSample::Take() {
  offered_ = 0;
  Window window = std::exchange(window_, {});
  std::erase_if(window.uniform, [](const auto& request) { return !ValidateRequest(request).ok(); });
  return window;
}

}  // namespace genpin
