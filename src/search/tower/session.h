#pragma once

#include <onnxruntime_cxx_api.h>

#include <list>
#include <span>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "search/tower/external_data.h"

namespace genpin {

// An ONNX Runtime session that has no threads of its own and logs nothing.
struct TowerSession {
  struct Table {
    Ort::Value memory;
    Ort::Value view;  // ONNX Runtime shares only a tensor that does not own its memory
  };
  // `session` points at these, so they must not move, and must outlive it.
  std::list<Table> tables;
  Ort::Session session{nullptr};
};

absl::StatusOr<TowerSession> OpenSession(const Path& graph, std::span<const ExternalTensor> external);

}  // namespace genpin
