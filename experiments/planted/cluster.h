// One build of a catalog, with a gateway's half and four replicas' in this process.
#pragma once

#include "cases.h"
#include "search/build/build.h"
#include "search/fit/local_search.h"

namespace genpin::planted {

class Cluster {
 public:
  struct Options {
    bool runs = false;
    bool added = false;   // a fifth of the items come after the build
    bool mapped = false;  // the search is fitted to the topics
    bool rash = false;    // no request has extra depth, so that only the certificate keeps the floor
  };
  Cluster(const Catalog& catalog, const Options& options, uint64_t seed);

  struct Result {
    std::vector<int64_t> ids;
    bool loose = false;  // whether such a round gave it
  };
  // The first of the shards are the lost ones.
  std::vector<Result> Search(std::span<const Query> queries, const Case& kind) const;
  uint32_t ShardOf(int64_t id) const { return shard_of_[id]; }

 private:
  void Build(const Catalog& catalog, std::span<const int64_t> ids, const Options& options, uint64_t seed);
  void Add(const Catalog& catalog, std::span<const int64_t> ids, uint64_t seed);
  std::string Scan(std::string_view request, const Sections& sections,
                   std::span<const uint32_t> shards) const;

  bool rash_;
  pb::SearchSettings settings_;
  LocalSearch search_;
  std::unique_ptr<Shard> added_;  // of the last shard
  std::vector<uint32_t> shard_of_;
  std::shared_ptr<const IdSet> taken_down_;
};

}  // namespace genpin::planted
