#include "roles/gateway/trial_sample.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "absl/hash/hash.h"
#include "search/tower/signature.h"
#include "search/tower/tower.h"

namespace genpin {
namespace {

// Each costs a run of the tower.
constexpr size_t kMostForms = 128;
// The copies are in no budget. Either kind has this much besides its largest, so that any request can be
// tried.
constexpr size_t kMostBytes = 2 << 20;

bool Fit(const std::vector<size_t>& bytes) {
  return std::reduce(bytes.begin(), bytes.end()) - std::ranges::max(bytes) <= kMostBytes;
}

// What a tower may refuse a request for, whatever it computes: the features' names and types, whether they
// are finite, and roughly the sizes.
size_t FormOf(const v1::CandidatesRequest& request) {
  const auto rough = [](size_t size) { return size < 8 ? size : 4 + std::bit_width(size); };
  const size_t views = request.item_ids_size();
  size_t form = std::bit_width(views);
  for (const auto& [name, feature] : request.features()) {
    const size_t size =
        feature.ints_size() + feature.floats_size() + feature.doubles_size() + feature.strings_size();
    // A sum, since a map has no order.
    form += absl::HashOf(name, feature.ints().empty(), feature.floats().empty(), feature.doubles().empty(),
                         IsFinite(feature), size == views ? SIZE_MAX : rough(size));
  }
  return form;
}

}  // namespace

void TrialSample::DropOne() {
  const size_t place = absl::Uniform(random_, size_t{0}, window_.uniform.size());
  std::swap(window_.uniform[place], window_.uniform.back());
  std::swap(uniform_bytes_[place], uniform_bytes_.back());
  window_.uniform.pop_back();
  uniform_bytes_.pop_back();
}

void TrialSample::Offer(const v1::CandidatesRequest& request) {
  if (absl::Uniform(random_, size_t{0}, ++offered_) < window_.places) {
    if (window_.uniform.size() == window_.places) DropOne();
    window_.uniform.push_back(request);
    uniform_bytes_.push_back(window_.uniform.back().SpaceUsedLong());
    for (; !Fit(uniform_bytes_); window_.places = window_.uniform.size()) DropOne();
  }
  if (window_.novel.size() == kBatch || forms_.size() == kMostForms) return;
  const size_t form = FormOf(request);
  if (forms_.contains(form) || !ValidateRequest(request).ok()) return;
  novel_bytes_.push_back(request.SpaceUsedLong());
  if (!Fit(novel_bytes_)) return novel_bytes_.pop_back();  // A later window may have room for its form.
  forms_.insert(form);
  window_.novel.push_back(request);
}

TrialSample::Window TrialSample::Take() {
  offered_ = 0;
  uniform_bytes_.clear();
  novel_bytes_.clear();
  Window window = std::exchange(window_, {});
  std::erase_if(window.uniform, [](const auto& request) { return !ValidateRequest(request).ok(); });
  return window;
}

}  // namespace genpin
