// The flags and the queries that the dealing and the small-code experiments share.
#pragma once

#include <CLI/CLI.hpp>
#include <vector>

#include "base/file.h"
#include "genpin/internal/index.pb.h"

namespace genpin {

struct Workload {
  void AddFlags(CLI::App& app);
  pb::SearchSettings Settings() const;
  // The export's first requests, as [queries, dim]. In a trend, four users in five have watched
  // nothing but the 40 most watched videos.
  std::vector<float> Users(bool trend) const;

  Path export_dir;
  Path index;
  size_t queries = 5000;
  size_t batch = 1000;
  float depth = 4.1F;
  float surplus = 1.38F;
  bool precise = false;
};

}  // namespace genpin
