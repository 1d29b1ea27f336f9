#include "search/math/matrix.h"

#include <Eigen/Eigenvalues>
#include <cmath>
#include <numbers>
#include <random>

namespace genpin {

// The standard fixes this generator's output, but not that of its distributions. So this is Box-Muller.
Matrix Gaussians(size_t rows, size_t columns, uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto uniform = [&] { return std::ldexp(static_cast<double>(random() >> 11U) + 1, -53); };
  Matrix values(rows, columns);
  for (float& value : std::span(values.data(), values.size())) {
    const double radius = std::sqrt(-2 * std::log(uniform()));
    value = static_cast<float>(radius * std::cos(2 * std::numbers::pi * uniform()));
  }
  return values;
}

RowMajor<double> Power(const RowMajor<double>& matrix, double power) {
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(matrix);
  const Eigen::VectorXd powers = solver.eigenvalues().array().max(0).pow(power);
  return solver.eigenvectors() * powers.asDiagonal() * solver.eigenvectors().transpose();
}

}  // namespace genpin
