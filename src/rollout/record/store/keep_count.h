// The highest Inventory::keeps that a leader has seen. An inventory with fewer has lost a `genpin keep`.
#pragma once

#include <chrono>
#include <cstdint>

#include "absl/status/statusor.h"
#include "absl/strings/numbers.h"
#include "base/status.h"
#include "io/etcd/etcd.h"

namespace genpin {

inline constexpr char kKeepsKey[] = "/genpin/default/keeps";  // as text

inline absl::StatusOr<uint64_t> ReadKeepCount(Etcd& etcd) {
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd.Run({.reads = {kKeepsKey}}, std::chrono::seconds(3)));
  uint64_t keeps = 0;
  return absl::SimpleAtoi(found.Find(kKeepsKey).value_or(""), &keeps) ? keeps : 0;
}

}  // namespace genpin
