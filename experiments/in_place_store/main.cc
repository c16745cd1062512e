#include "bench/store/store_benchmark.h"
#include "experiments/in_place_store/in_place_layout.h"

int main(int argument_count, char** arguments) {
  sidewinder::LayoutFactories layouts = sidewinder::GetStandardLayouts();
  layouts["in-place"] = sidewinder::CreateInPlaceLayout;
  return sidewinder::RunStoreBenchmark(argument_count, arguments, layouts);
}
