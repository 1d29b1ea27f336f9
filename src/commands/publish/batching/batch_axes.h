// Shapes that are known only as products of unknowns, and where the users of a batch lie in them.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

namespace genpin::batch {

// Throws a std::exception, which ends the proof for all that depends on the node at hand.
void Require(bool condition);

// A whole number. Only the unknown kUsers differs between a batch and a request's run alone.
struct Size {
  static constexpr int64_t kUsers = 0;
  static constexpr int64_t kViews = 1;
  // An unknown that no other size has.
  static Size Any();

  bool operator==(const Size&) const = default;
  bool known() const { return unknowns.empty(); }
  bool is(int64_t value) const { return known() && factor == value; }
  bool counts_users() const { return unknowns.contains(kUsers); }
  bool positive() const { return factor > 0 && unknowns.upper_bound(kViews) == unknowns.end(); }
  // Requires that it is known.
  int64_t value() const;

  int64_t factor = 1;
  std::multiset<int64_t> unknowns;
};

Size operator*(Size a, const Size& b);
// Nothing unless it leaves no remainder, whatever the unknowns are.
std::optional<Size> Divide(Size a, const Size& b);

struct Axis {
  bool operator==(const Axis&) const = default;

  Size size;
  // If set, place i is that of user (i / stride) % users, and holds what it would if that user were alone.
  std::optional<Size> stride;
};

// A tensor with no stride is the same for all users, and in any batch.
using Shape = std::vector<Axis>;

Size CountOf(std::span<const Axis> axes);
bool HasUsers(std::span<const Axis> axes);
// For axes that an operator sums over, or picks or moves values along.
void RequireNoUsers(std::span<const Axis> axes);
// The users lie along one axis at most, and no other size depends on their number.
void RequireSound(const Shape& shape, const Size& users);

// For two axes that an operator pairs place by place, without and with broadcasting.
Axis Pair(const Axis& a, const Axis& b);
Axis Broadcast(const Axis& a, const Axis& b);
Shape Broadcast(Shape a, Shape b);
// An axis along which all values are the same.
Axis Uniform(const Size& size);
// One size may be -1.
Shape Reshape(const Shape& shape, std::vector<Size> sizes, const Size& users);

}  // namespace genpin::batch
