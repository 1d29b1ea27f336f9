// A search for the free numbers of a bound.
#pragma once

#include <cmath>
#include <initializer_list>

namespace genpin {

// Scales one positive knob at a time while that lowers `cost`, in ever finer steps. A round that gains under
// `little` counts as none.
template <class Point>
Point Descend(Point point, std::initializer_list<double Point::*> knobs, double little, auto cost) {
  double least = cost(point);
  for (double factor = 1.04; factor > 1.004;) {
    const double before = least;
    for (const auto knob : knobs) {
      for (const double change : {factor, 1 / factor}) {
        Point other = point;
        other.*knob *= change;
        if (const double its = cost(other); its < least) {
          point = other;
          least = its;
        }
      }
    }
    if (!(least < before - little)) factor = std::sqrt(factor);
  }
  return point;
}

}  // namespace genpin
