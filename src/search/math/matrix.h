#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <span>

#include "search/math/kernels.h"

namespace genpin {

template <class T>
using RowMajor = Eigen::Matrix<T, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;
using Matrix = RowMajor<float>;
using MatrixView = Eigen::Map<const Matrix>;

inline MatrixView ViewOf(std::span<const float> values, size_t columns) {
  return {values.data(), static_cast<Eigen::Index>(values.size() / columns),
          static_cast<Eigen::Index>(columns)};
}

template <class Rows>
auto Flat(const Rows& rows) {
  return std::span(rows.data(), rows.size());
}

template <class Rows>
auto RowOf(const Rows& rows, size_t row) {
  return Flat(rows).subspan(row * rows.cols(), rows.cols());
}

// `left`, which is row-major and whole, times `right`. The result has `right`'s padding.
template <class Left, class T>
RowMajor<T> Times(const Left& left, const PackedMatrix<T>& right) {
  RowMajor<T> product(left.rows(), right.stride());
  right.Multiply(left.data(), left.rows(), product.data());
  return product;
}

// Independent standard normal values. Every machine and release draws the same from one seed.
Matrix Gaussians(size_t rows, size_t columns, uint64_t seed);

// Of a symmetric matrix that has no negative eigenvalue.
RowMajor<double> Power(const RowMajor<double>& matrix, double power);

}  // namespace genpin
