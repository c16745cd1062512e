#pragma once

#include "bench/store/benchmark_layout.h"

namespace sidewinder {

std::unique_ptr<BenchmarkLayout> CreateInPlaceLayout(const LayoutContext& context);

}  // namespace sidewinder
