// Whether a tower's vectors mean anything to an index. Names and checksums cannot show that.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "commands/publish/quality/quality.h"
#include "genpin/v1/candidates.pb.h"
#include "search/format/local_index.h"

namespace genpin {

// How often an item from a user's own history wins. Ties count half, so chance is 0.5.
struct Affinity {
  size_t users = 0;  // who watched an item that is in the index
  double over_random = 0;
  // Against the items that others watched, by what sets the user apart from the mean user. A wrong
  // pair beats random items whenever its mean user happens to point towards the popular ones; it
  // does not beat these. Absent if there are too few users to tell.
  std::optional<double> over_others;

  // Whether the pair does hardly better than chance, or no user shows otherwise.
  bool is_weak() const;
  std::string Describe() const;
};

// `vectors` [requests, vectors, dim] are the tower's.
Affinity MeasureAffinity(const LocalIndex& index, std::span<const v1::CandidatesRequest> requests,
                         std::span<const float> vectors);

// Whether unrelated halves could have scored as well, as they can if users and items vary along few axes.
bool MayBeLuck(const LocalIndex& index, std::span<const v1::CandidatesRequest> requests,
               std::span<const float> vectors);

// By how many rows the vectors lie after their ids, as when a table's row for padding was exported too: 0
// unless users' own items and their next views both score clearly higher so. `order` has the ids as the input
// had them.
int FindShift(const LocalIndex& index, std::span<const int64_t> order,
              std::span<const v1::CandidatesRequest> requests, std::span<const float> vectors,
              const HeldOut& held_out);

// Leaves out views of no or negative weight, which say nothing for the item.
std::vector<int64_t> NewestLiked(const v1::CandidatesRequest& request);

}  // namespace genpin
