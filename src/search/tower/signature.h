// A tower's inputs, and how requests fill them.
#pragma once

#include <onnxruntime_cxx_api.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

inline constexpr const char* kUserVector = "user_vector";

// An input other than the history.
struct FeatureInput {
  std::string name;
  ONNXTensorElementDataType type;
  std::vector<int64_t> row_shape;  // without the batch axis; at most one size is free (-1)
  size_t step = 1;                 // the product of the fixed sizes
  bool free = false;
  bool per_item = false;  // the free axis is the history's, so rows are padded as the history is
};

class Signature {
 public:
  using Requests = std::span<const v1::CandidatesRequest* const>;

  // Fails if the graph lacks the contract's inputs or output.
  static absl::StatusOr<Signature> Of(const Ort::Session& session);

  // The size that the graph was exported with, or 0 if it takes any.
  size_t fixed_batch() const { return fixed_batch_; }
  size_t fixed_history() const { return fixed_history_; }

  // Whether the request has each feature, of the right type and size.
  absl::Status Accepts(const v1::CandidatesRequest& request) const;
  // The history slots that the request needs: at least one.
  size_t Slots(const v1::CandidatesRequest& request) const;
  // Whether two accepted requests have features of one shape, apart from the history's length.
  bool CanShareBatch(const v1::CandidatesRequest& a, const v1::CandidatesRequest& b) const;
  // An empty history, with the features of `like`, or zeros where it has none.
  v1::CandidatesRequest WithoutHistory(const v1::CandidatesRequest& like) const;

  // The tensors for accepted requests, in the order of names(). Throws Ort::Exception.
  std::vector<Ort::Value> Fill(Requests requests, size_t slots) const;
  std::vector<const char*> names() const;

 private:
  size_t fixed_batch_ = 0;
  size_t fixed_history_ = 0;
  std::vector<FeatureInput> features_;
};

}  // namespace genpin
