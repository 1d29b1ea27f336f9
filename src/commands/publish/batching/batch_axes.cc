#include "commands/publish/batching/batch_axes.h"

#include <algorithm>
#include <atomic>
#include <stdexcept>

namespace genpin::batch {

void Require(bool condition) {
  if (!condition) throw std::domain_error("not proved");
}

Size Size::Any() {
  static std::atomic<int64_t> last = kViews;
  return {1, {++last}};
}

int64_t Size::value() const {
  Require(known());
  return factor;
}

Size operator*(Size a, const Size& b) {
  Require(!__builtin_mul_overflow(a.factor, b.factor, &a.factor));
  a.unknowns.insert(b.unknowns.begin(), b.unknowns.end());
  return a.factor == 0 ? Size{0} : a;
}

std::optional<Size> Divide(Size a, const Size& b) {
  if (b.factor <= 0 || a.factor % b.factor != 0) return std::nullopt;
  a.factor /= b.factor;
  for (const int64_t unknown : b.unknowns) {
    if (a.unknowns.extract(unknown).empty()) return std::nullopt;
  }
  return a;
}

Size CountOf(std::span<const Axis> axes) {
  Size count;
  for (const Axis& axis : axes) count = count * axis.size;
  return count;
}

bool HasUsers(std::span<const Axis> axes) {
  return std::ranges::any_of(axes, [](const Axis& axis) { return axis.stride.has_value(); });
}

void RequireNoUsers(std::span<const Axis> axes) { Require(!HasUsers(axes)); }

void RequireSound(const Shape& shape, const Size& users) {
  for (bool met = false; const Axis& axis : shape) {
    if (!axis.stride) {
      Require(!axis.size.counts_users());
      continue;
    }
    Require(!met && !axis.stride->counts_users() &&
            !Divide(axis.size, users * *axis.stride).value().counts_users());
    met = true;
  }
}

Axis Pair(const Axis& a, const Axis& b) {
  Require(a == b || (!a.stride && !b.stride));
  return a.size.positive() ? a : b;
}

Axis Broadcast(const Axis& a, const Axis& b) {
  if (a == b || b == Axis()) return a;
  if (a == Axis()) return b;
  Require(!a.stride && !b.stride);
  return a.size.known() ? a : b.size.known() ? b : Axis{Size::Any()};
}

Shape Broadcast(Shape a, Shape b) {
  if (a.size() < b.size()) a.swap(b);
  b.insert(b.begin(), a.size() - b.size(), Axis());
  for (size_t i = 0; i < a.size(); ++i) a[i] = Broadcast(a[i], b[i]);
  return a;
}

Axis Uniform(const Size& size) { return {size, Divide(size, {1, {Size::kUsers}})}; }

Shape Reshape(const Shape& shape, std::vector<Size> sizes, const Size& users) {
  if (const auto open = std::ranges::find(sizes, Size{-1}); open != sizes.end()) {
    Size others = {-1};
    for (const Size& size : sizes) others = others * size;
    *open = Divide(CountOf(shape), others).value_or(Size::Any());
  }
  Shape result;
  for (const Size& size : sizes) result.push_back({size});
  const auto old = std::ranges::find_if(shape, [](const Axis& axis) { return axis.stride.has_value(); });
  if (old == shape.end()) return result;

  // Flat, the tensor is [before, users, after]. The total stays, so either side places the users.
  const Size after = *old->stride * CountOf({old + 1, shape.end()});
  const Size before = Divide(CountOf({shape.begin(), old + 1}), users * *old->stride).value();
  for (auto axis = result.begin(); axis != result.end(); ++axis) {
    const std::optional<Size> rest = Divide(axis->size, users);
    if (!rest) continue;
    if (const auto inner = Divide(after, CountOf({axis + 1, result.end()})); inner && Divide(*rest, *inner)) {
      axis->stride = inner;
    } else if (const auto outer = Divide(before, CountOf({result.begin(), axis}))) {
      axis->stride = Divide(*rest, *outer);
    }
    if (axis->stride) break;
  }
  Require(HasUsers(result));
  return result;
}

}  // namespace genpin::batch
