// How requests fill a tower's inputs.
#pragma once

#include <onnxruntime_cxx_api.h>

#include <cstdint>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/manifest.pb.h"
#include "genpin/v1/candidates.pb.h"
#include "tower/port.h"

namespace genpin {

// An input other than the history.
struct FeatureInput {
  std::string name;
  ONNXTensorElementDataType type;
  std::vector<int64_t> row_shape;  // without the batch axis; at most one size is free (-1)
  size_t step = 1;                 // the product of the fixed sizes, but for the history's
  bool free = false;
  bool optional = false;  // the graph has a default for a request that lacks it
  bool per_item = false;  // its first axis is the history's, so rows are padded and cut as the history is
};

size_t SizeOf(const v1::Feature& feature);
bool IsFinite(const v1::Feature& feature);

class Signature {
 public:
  using Requests = std::span<const v1::CandidatesRequest* const>;

  // Complains of every input that a request cannot fill.
  static absl::StatusOr<Signature> Of(const PortsByName& inputs, const pb::TowerPorts& ports);

  // The size that the graph was exported with, or 0 if it takes any.
  size_t fixed_batch() const { return fixed_batch_; }
  size_t fixed_history() const { return fixed_history_; }
  bool narrow_ids() const { return narrow_ids_; }  // int32

  // Whether the request's ids fit, and it has each feature, finite and of the right type and size.
  absl::Status Accepts(const v1::CandidatesRequest& request) const;
  // The history slots that the request needs: at least one.
  size_t Slots(const v1::CandidatesRequest& request) const;
  // Whether two accepted requests have features of one shape, apart from the history's length.
  bool CanShareBatch(const v1::CandidatesRequest& a, const v1::CandidatesRequest& b) const;
  // The newest `views` of an accepted request. Of a blank request, one with features that are all zero.
  v1::CandidatesRequest Shorten(const v1::CandidatesRequest& request, size_t views) const;
  v1::CandidatesRequest WithoutNewest(const v1::CandidatesRequest& request, size_t views) const;
  std::vector<std::string> OptionalFeatures() const;

  // Copies what the tower reads of an accepted request, and nothing else that its sender has put in.
  void CopyInputs(const v1::CandidatesRequest& request, v1::CandidatesRequest& copy) const;

  // The tensors for accepted requests, in the order of NamesFor any of them. Throws Ort::Exception.
  std::vector<Ort::Value> Fill(Requests requests, size_t slots) const;
  std::vector<const char*> NamesFor(const v1::CandidatesRequest& request) const;

 private:
  struct HistoryInput {
    enum Kind { kIds, kWeights, kMask, kPaddingMask, kLength } kind;
    std::string name;
    Port port;
  };

  // Those that the request is to fill.
  auto FeaturesOf(const v1::CandidatesRequest& request) const {
    return std::views::filter(features_, [&request](const FeatureInput& input) {
      return !input.optional || request.features().contains(input.name);
    });
  }
  Ort::Value FillHistory(const HistoryInput& input, Requests rows, size_t slots) const;
  Ort::Value FillFeature(const FeatureInput& input, Requests rows, size_t slots) const;

  size_t fixed_batch_ = 0;
  size_t fixed_history_ = 0;
  bool narrow_ids_ = false;
  bool pad_left_ = false;
  int64_t padding_id_ = 0;
  std::vector<HistoryInput> history_;  // the ids first
  std::vector<FeatureInput> features_;
};

}  // namespace genpin
