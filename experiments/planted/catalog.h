// A catalog whose best items barely reach any threshold that a gateway can choose.
#pragma once

#include <vector>

#include "search/filter/attributes.h"
#include "search/math/matrix.h"

namespace genpin::planted {

// A topic is a direction with items of its own. Some of its best are copies, near copies or unrelated, and
// lie just above a crowd. The others lie along it.
inline constexpr int kTopics = 16;
// A fan is so many nearly equal directions. They share their best item, and each has its own second best.
inline constexpr int kFans = 16;
inline constexpr int kBlades = 15;

enum Attribute : uint8_t { kDraw, kCreator, kLanguage, kAttributes };

// An item's id is its row.
struct Catalog {
  struct Options {
    int dim = 128;
    float cosine = 0.55F;  // of the items at risk with their topic
    float scale = 1;       // of all items
    int background = 0;    // so many more items, in clusters, give the index more lists and tiles
    int edge = 200;        // the rank of a topic's last item at risk; a filter or a cap needs a deeper one
  };
  explicit Catalog(const Options& options);

  Attributes AttributesOf(std::span<const int64_t> ids) const;

  Matrix items;
  Matrix topics;
  Matrix easy;    // one direction, whose best items are so safe that it needs no extra depth
  Matrix blades;  // by fan
  std::vector<std::array<Value, kAttributes>> values;
};

}  // namespace genpin::planted
