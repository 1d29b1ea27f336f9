#include "roles/gateway/trial/trial_sample.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <set>
#include <utility>

#include "absl/hash/hash.h"
#include "roles/gateway/request/request_vectors.h"
#include "search/filter/from_request.h"
#include "tower/signature.h"
#include "tower/tower.h"

namespace genpin {
namespace {

// Of finite requests, and as many of the others. Each costs a run of the tower.
constexpr size_t kMostForms = 128;
// The copies are in no budget. Either kind has this much besides its largest, so that any request can be
// tried.
constexpr size_t kMostBytes = 2 << 20;

bool HaveRoom(const std::vector<size_t>& bytes) {
  return std::reduce(bytes.begin(), bytes.end()) - std::ranges::max(bytes) <= kMostBytes;
}

// A generation may lack some, or require a condition on some.
size_t AttributesOf(const v1::CandidatesRequest& request) {
  const auto hash_of = [](const auto& asked) {
    std::set<std::string_view> tested;
    std::set<std::string_view> boosted;
    ForEachCondition(asked.filter(), [&](const v1::Condition& test) { tested.insert(test.attribute()); });
    for (const v1::Boost& boost : asked.boosts()) {
      boosted.insert(boost.attribute());
      ForEachCondition(boost.when(), [&](const v1::Condition& test) { boosted.insert(test.attribute()); });
    }
    return absl::HashOf(tested, boosted);
  };
  size_t hash = hash_of(request);
  for (const std::string& name : request.return_attributes()) hash = absl::HashOf(hash, name);
  for (const v1::Source& source : request.sources()) hash = absl::HashOf(hash, hash_of(source));
  return hash;
}

// What a tower may refuse a request for, whatever it computes: the features' names and types, and roughly
// the sizes.
size_t FormOf(const v1::CandidatesRequest& request) {
  const auto rough = [](size_t size) { return size < 8 ? size : 4 + std::bit_width(size); };
  const size_t views = request.item_ids_size();
  size_t form = std::bit_width(views);
  if (request.min_per_vector() > 0) form += absl::HashOf(request.min_per_vector(), request.count());
  for (const v1::Source& source : request.sources()) form += absl::HashOf(source.like_item_ids_size());
  for (const auto& [name, feature] : request.features()) {
    const size_t size =
        feature.ints_size() + feature.floats_size() + feature.doubles_size() + feature.strings_size();
    // A sum, since a map has no order.
    form += absl::HashOf(name, feature.ints().empty(), feature.floats().empty(), feature.doubles().empty(),
                         size == views ? SIZE_MAX : rough(size));
  }
  return form;
}

// Each is a form by itself. Their combinations would crowd out all others.
std::vector<size_t> FeaturesNotFinite(const v1::CandidatesRequest& request) {
  std::vector<size_t> names;
  for (const auto& [name, feature] : request.features()) {
    if (!IsFinite(feature)) names.push_back(absl::HashOf(name));
  }
  return names;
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
  // Other vectors may rightly mean nothing to the staged run, so only their filters are tried.
  if (UsesTower(request) && absl::Uniform(random_, size_t{0}, ++offered_) < window_.places) {
    if (window_.uniform.size() == window_.places) DropOne();
    window_.uniform.push_back(request);
    uniform_bytes_.push_back(window_.uniform.back().SpaceUsedLong());
    for (; !HaveRoom(uniform_bytes_); window_.places = window_.uniform.size()) DropOne();
  }
  if (window_.novel.size() == kBatch) return;
  std::vector<size_t> forms = FeaturesNotFinite(request);
  // The serving tower may refuse one that is not finite, so it cannot stand for those that are.
  absl::flat_hash_set<size_t>& met = forms.empty() ? finite_forms_ : other_forms_;
  forms.push_back(FormOf(request));
  const size_t filter = AttributesOf(request);
  const auto is_new = [](const absl::flat_hash_set<size_t>& known, size_t form) {
    return known.size() < kMostForms && !known.contains(form);
  };
  if (std::ranges::none_of(forms, [&](size_t form) { return is_new(met, form); }) &&
      !is_new(filters_, filter))
    return;
  if (!ValidateRequest(request).ok()) return;
  novel_bytes_.push_back(request.SpaceUsedLong());
  if (!HaveRoom(novel_bytes_)) return novel_bytes_.pop_back();  // A later window may have room for its form.
  met.insert(forms.begin(), forms.end());
  filters_.insert(filter);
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
