// A replica that answers the product's requests with a Sieve in place of the product's heads.
#pragma once

#include <string>
#include <string_view>

#include "dealing/mapped_index.h"
#include "index/scan_pass.h"
#include "small_codes/sieve.h"

namespace genpin {

struct Rescoring {
  float margin = 0;  // standard deviations of the sieve's error
  // Straight from the float32 file, so that the 12-bit rows need no memory. Queries must be precise.
  bool from_file = false;
};

struct SmallShard {
  SmallShard(const MappedIndex& index, size_t shard, Coding of, Arena& arena);

  ScanStats Scan(Rescoring rescoring, std::string_view request, std::string& reply) const;

  Coding coding;
  ShardFile file;
  float tail_step = 1;  // as a share of the head's, since the tail varies less
  std::span<uint8_t> codes;
  std::span<float> factors;
};

}  // namespace genpin
