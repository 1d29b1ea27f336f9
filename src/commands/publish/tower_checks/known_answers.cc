#include "commands/publish/tower_checks/known_answers.h"

#include <google/protobuf/util/message_differencer.h>
#include <onnx/defs/tensor_proto_util.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <set>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "base/text.h"
#include "tower/graph/graph.h"
#include "tower/process/session.h"
#include "tower/signature.h"

namespace genpin {
namespace {

using Request = v1::CandidatesRequest;

constexpr int kAnswers = 8;
constexpr int kShortestHistory = 5;
// Of one tensor or attribute. More are weights, or a vocabulary of which any word will do.
constexpr int kMostConstants = 4;
constexpr double kMostSearchSeconds = 60;

void AddConstants(const onnx::TensorProto& tensor, std::set<double>& numbers,
                  std::set<std::string>& strings) try {
  for (const std::string& text : tensor.string_data() | std::views::take(kMostConstants))
    strings.insert(text);
  if (absl::c_accumulate(tensor.dims(), 1.0, std::multiplies()) > kMostConstants) return;
  const auto add = [&](const auto& values) {
    for (const double value : values) {
      if (std::isfinite(value)) numbers.insert(value);
    }
  };
  if (tensor.data_type() == onnx::TensorProto::INT64) add(onnx::ParseData<int64_t>(&tensor));
  if (tensor.data_type() == onnx::TensorProto::INT32) add(onnx::ParseData<int32_t>(&tensor));
  if (tensor.data_type() == onnx::TensorProto::FLOAT) add(onnx::ParseData<float>(&tensor));
  if (tensor.data_type() == onnx::TensorProto::DOUBLE) add(onnx::ParseData<double>(&tensor));
} catch (const std::exception&) {
  return;  // one that does not fit its shape, and that the runtime has no use for
}

// A feature's values in one request.
struct Row {
  std::string name;
  bool per_view;
  bool text;
  size_t size;
};

// Every input of the tower, with its size in `request`.
std::vector<Row> RowsOf(const Tower& tower, const Request& request) {
  std::vector<Row> rows;
  const Request blank = tower.Shorten({}, 0);
  for (const auto& [name, fixed] : blank.features()) {
    const bool per_view = SizeOf(fixed) == 0;
    const v1::Feature& like = per_view ? request.features().at(name) : fixed;
    rows.push_back({name, per_view, !like.strings().empty(), SizeOf(like)});
  }
  std::ranges::sort(rows, {}, &Row::name);
  return rows;
}

// Sets the places from `first` to before `end`. Whole numbers are `ints`, which every numeric input takes.
void Set(const Row& row, size_t first, size_t end, const StandIns& stand_ins, size_t which,
         v1::Feature& feature) {
  if (row.text) {
    std::vector<std::string> texts(feature.strings().begin(), feature.strings().end());
    texts.resize(row.size);
    std::fill(texts.begin() + first, texts.begin() + end, stand_ins.strings[which]);
    feature.mutable_strings()->Assign(texts.begin(), texts.end());
    return;
  }
  std::vector<double> values(feature.doubles().begin(), feature.doubles().end());
  if (values.empty()) values.assign(feature.floats().begin(), feature.floats().end());
  if (values.empty()) values.assign(feature.ints().begin(), feature.ints().end());
  values.resize(row.size);
  std::fill(values.begin() + first, values.begin() + end, stand_ins.numbers[which]);
  feature.Clear();
  const bool whole =
      absl::c_all_of(values, [](double it) { return it == std::trunc(it) && std::abs(it) < 0x1p63; });
  for (const double value : values)
    whole ? feature.add_ints(static_cast<int64_t>(value)) : feature.add_doubles(value);
}

// A vector of zeros would show little of how a gateway computes.
enum class Outcome { kFails, kZeros, kVector };

Outcome Try(const Tower& tower, const Request& request) {
  if (!ValidateRequest(request).ok()) return Outcome::kFails;
  const absl::StatusOr<std::vector<float>> vector = tower.EmbedAlone(request);
  if (!vector.ok()) return Outcome::kFails;
  return std::ranges::count(*vector, 0) == std::ssize(*vector) ? Outcome::kZeros : Outcome::kVector;
}

// Replaces the features of a request that the tower takes, a row or else a value at a time, by the first
// stand-in that it still takes. Where one value bounds another, a choice tells something of the request, so
// it goes on until none changes. False unless all were replaced.
bool ReplaceFeatures(const Tower& tower, std::span<const Row> rows, const StandIns& stand_ins,
                     Request& request) {
  const double began = ThreadAndTowerCpuSeconds();
  const Outcome least = std::max(Try(tower, request), Outcome::kZeros);
  bool changed = false;
  const auto replace = [&](const Row& row, size_t first, size_t end) {
    const size_t count = row.text ? stand_ins.strings.size() : stand_ins.numbers.size();
    for (size_t which = 0; which < count && ThreadAndTowerCpuSeconds() < began + kMostSearchSeconds;
         ++which) {
      Request tried = request;
      Set(row, first, end, stand_ins, which, tried.mutable_features()->at(row.name));
      if (Try(tower, tried) < least) continue;
      changed |= !google::protobuf::util::MessageDifferencer::Equals(tried, request);
      request = std::move(tried);
      return true;
    }
    return false;
  };
  for (;;) {
    bool all = true;
    for (const Row& row : rows) {
      if (replace(row, 0, row.size)) continue;
      all &= row.size > 1;
      for (size_t at = 0; row.size > 1 && at < row.size; ++at) all &= replace(row, at, at + 1);
    }
    if (!std::exchange(changed, false)) return all;
  }
}

// `forms` have the features, and take turns. Those for one view are repeated, for histories of several
// lengths.
void AddAnswers(const Tower& tower, std::span<const int64_t> items, std::span<const Row> rows,
                std::span<const Request> forms, pb::Manifest& manifest) {
  size_t next = 0;
  for (int i = 0; i < kAnswers && !items.empty(); ++i) {
    pb::TowerAnswer answer;
    Request& request = *answer.mutable_request();
    const Request& form = forms[i % forms.size()];
    const bool repeats = form.item_ids_size() <= 1;
    for (int view = 0; view < (repeats ? kShortestHistory * (i + 1) : form.item_ids_size()); ++view) {
      request.add_item_ids(items[next++ % items.size()]);
      request.add_weights(view % 2 == 0 ? 1 : 0.5);
      for (const Row& row : rows) {
        if (view == 0 || (repeats && row.per_view))
          (*request.mutable_features())[row.name].MergeFrom(form.features().at(row.name));
      }
    }
    if (!ValidateRequest(request).ok()) continue;
    const absl::StatusOr<std::vector<float>> vector = tower.EmbedAlone(request);
    if (!vector.ok()) continue;
    answer.mutable_user_vector()->Add(vector->begin(), vector->end());
    *manifest.add_tower_answers() = std::move(answer);
  }
}

}  // namespace

StandIns StandInsFor(onnx::ModelProto& model) {
  std::set<double> constants;
  std::set<std::string> strings;
  ForEachGraph(model, [&](const onnx::GraphProto& graph) {
    for (const onnx::TensorProto& tensor : graph.initializer()) AddConstants(tensor, constants, strings);
  });
  ForEachNode(model, [&](const onnx::NodeProto& node) {
    for (const onnx::AttributeProto& attribute : node.attribute()) {
      AddConstants(attribute.t(), constants, strings);
      constants.insert(static_cast<double>(attribute.i()));
      for (const int64_t key : attribute.ints() | std::views::take(kMostConstants))
        constants.insert(static_cast<double>(key));
      for (const std::string& key : attribute.strings() | std::views::take(kMostConstants))
        strings.insert(key);
    }
  });
  std::set<double> numbers;
  for (const double constant : constants)
    numbers.insert({constant, constant - 1, constant + 1, -constant, 1 - constant});
  for (int power = -16; power < 63; ++power) {
    for (const double factor : {1.0, 1.5, -1.0}) numbers.insert(std::ldexp(factor, power));
  }
  StandIns stand_ins = {{0, 1}, {"", "1"}};
  stand_ins.numbers.insert(stand_ins.numbers.end(), numbers.begin(), numbers.end());
  std::ranges::stable_sort(stand_ins.numbers | std::views::drop(2), {},
                           [](double it) { return std::abs(it); });
  for (const std::string& text : strings) {
    if (ValidUtf8(text) == text) stand_ins.strings.push_back(text);
  }
  for (const double number : stand_ins.numbers) stand_ins.strings.push_back(absl::StrFormat("%.17g", number));
  return stand_ins;
}

absl::Status AddKnownAnswers(const Tower& tower, const StandIns& stand_ins, const pb::VectorSketch& catalog,
                             std::span<const Request> sample, pb::Manifest& manifest) {
  std::vector<int64_t> items;
  for (int i = 0; i < catalog.sample_ids_size(); ++i) {
    if (catalog.sample_hashes(i) != 0) items.push_back(catalog.sample_ids(i));
  }
  const Request& longest = *std::ranges::max_element(sample, {}, &Request::item_ids_size);
  std::vector<Row> rows = RowsOf(tower, tower.Shorten(longest, 1));
  std::array<Request, 2> plain;
  for (size_t which = 0; which < plain.size(); ++which) {
    for (const Row& row : rows)
      Set(row, 0, row.size, stand_ins, which, (*plain[which].mutable_features())[row.name]);
  }
  AddAnswers(tower, items, rows, plain, manifest);
  if (!manifest.tower_answers().empty()) return absl::OkStatus();
  // A tower may need its views to differ, for example in their times.
  for (const int views : {1, kShortestHistory}) {
    Request form = tower.Shorten(longest, views);
    rows = RowsOf(tower, form);
    if (ReplaceFeatures(tower, rows, stand_ins, form)) AddAnswers(tower, items, rows, {&form, 1}, manifest);
    if (!manifest.tower_answers().empty()) return absl::OkStatus();
    if (std::ranges::none_of(rows, &Row::per_view)) break;
  }
  return absl::FailedPreconditionError(
      "it fails on every request that was made up for gateways to check their results by, and no real one "
      "may "
      "be stored; make it take features of 0, for example by clamping them");
}

}  // namespace genpin
